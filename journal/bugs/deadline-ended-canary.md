# A zone that the deadline flipped got no canary check

**Found by** a model testing the core (`core11-1`).

**How it showed.** Clients without a zone reach a version only with its last flip. With a zone down, that came in the deadline's last minute, and a build without any requested key went live.

**Cause.** One rule both delayed flips and kept the predecessor. It ended a minute before the deadline, so the predecessor retired 500 ms after the last flip.

**Fix.** The predecessor stays for the check until its leases end, which is 15 s after a forced flip by default.

**Test.** `CanaryScenarioTest.versionIsJudgedAfterTheDeadlineHasFlippedADeadZone`.
