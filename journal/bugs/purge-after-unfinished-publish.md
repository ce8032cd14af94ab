# `purge --wait` succeeded after a publish that never finished

**Found by.** A model testing the operator's tools (tools-2), and one checking a record of requests (record-5).

**How it showed.** A publish failed in a bucket outage, or was abandoned just before a leader change. `purge --wait` then exited with 0
while the records to be erased were served.

**Cause.** Only a decided request, or one that expired in the same term, counted as a failed publish.

**Fix and cost.** A request that gets no decision is committed as the table's failed publish, until it commits or is refused. `status` does
not show it, and `purge` still waits for a publish in the admission queue. While a slow bucket delays a publish's checks, `purge` now
refuses instead of waiting.

**Test.** `RestoreScenarioTest.purgeIsRefusedAfterAWaitingPublishIsLostWithItsLeader` and `RestoreCommandTest`.
