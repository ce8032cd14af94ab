# A zone that the deadline flipped got no canary check

**Found by** a model testing the core (`core11-1`).

**How it showed.** Clients without a zone reach a version only with its last flip. With a long soak time, or a zone down and a short deadline, that came in the deadline's last minute, and a build without any requested key went live.

**Cause.** One rule both delayed flips and kept the predecessor. It ended a minute before the deadline, so the predecessor retired 500 ms after the last flip.

**Fix.** The predecessor stays for the check until 15 s after its leases have ended; the servers' probes need no lease. The first form ended with the leases, which left no time
under a new leader, whose forced flip has no margin (`swaps12-3`).

**Tests.** `CanaryScenarioTest.versionIsJudgedAfterTheDeadlineHasFlippedADeadZone` and `newLeaderJudgesTheClientsOfAZoneThatTheDeadlineFlips`.
