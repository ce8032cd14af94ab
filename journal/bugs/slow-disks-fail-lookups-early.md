# Slow disks failed lookups long before their timeout

**Found by** a model reviewing changed tests, and a lead about timeouts of 1 to 2.3 s. `SilenceRule` introduced it.

**How it showed.** The hung read of `SilentServerTest` had been given other lookups beside it when the rule stopped pinging for short timeouts. With its idle client restored, the lookup failed after 790 ms,
although every server was running. In the model, disks that stalled until 50 ms before the timeout failed almost all lookups with timeouts of 1 to 2.3 s, and up to half with 2.5 s.

**Cause.** A server whose only requests wait for its disk is silent. The rule pinged only while 1.8 s of the timeout remained, and otherwise took that silence for a pause.

**Fix.** No lookup in flight fails early until its first server has left a ping unanswered for 75 ms. The ping goes out after 675 ms, once per silence of that server.
A client with few lookups whose last answer was late sends none, and waits for the timeout.

| Variant | Failed share in the model's one-second dip, six seeds |
|---|---|
| No ping | 19% to 21% |
| Ping every server that has the lookup | 25% to 27% |
| That, except after a late answer | 22% to 24% |
| Ping only the first server, except after a late answer (chosen) | 20% to 22% |

On real processes, `stress-10` still passes, with a slowest error of 820 ms. `congested-link` recovered in three of three runs, with 180 clients and 4,500 lookups a second on three cores, which is 30% of its default size.
That build also had the fixes of no-failover-after-late-answers.md and connection-bound-exceeded.md.

**Cost.** About 1.4 points more in the model's dip, which already fails lookups. If the first server is paused and the disks of all others stall, the lookup still fails after 790 ms.

**Tests.** `SilentServerTest.waitsForSlowDisksUntilShortlyBeforeTheTimeout`, and the restored case "hung read" of `shedsNoBatchAfterTimeoutsThatOverloadDidNotCause`. The changed form stays as a further case.
