# A restore forgot a data directory that was replaced during a bucket outage

**Found by** a model testing the operator's tools.

**How it showed.** A server got a new address and an empty directory while the bucket was down. After a restore, `purge --wait` succeeded, although the previous directory had files.

**Cause.** The restore discarded the snapshot's disk id if the routing had another address.

**Fix and cost.** It counts that directory as unerased. A server that has only changed its address clears this with its first heartbeat.

**Test.** `RestoreScenarioTest.purgeWaitsForADiskThatWasReplacedDuringABucketOutage`.
