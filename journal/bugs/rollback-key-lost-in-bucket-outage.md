# A rollback during a bucket outage lost its idempotency key in a restore

**Found by** a model testing the operator's tools (`operator-k9`).

**How it showed.** The coordinators lost their disks before the bucket returned. After the restore, a retry of the rollback rolled back further.

**Cause.** The servers' routing had the rollback's version, but not its key.

**Fix and cost.** A table's routing lists each rollback that has no publish record yet, with a SHA-256 digest of its key, since every client can read the routing. The list also has rollbacks that later ones have displaced. A rollback is acknowledged only once the bucket or half of the servers have it, so the majority that a restore asks has the key. It costs about 100 bytes of routing per such rollback, until its record is written.

**Tests.** `RestoreScenarioTest.rollbackDuringABucketOutageKeepsItsKey` and `RestoredFactsScenarioTest.everyRollbackOfABucketOutageKeepsItsKey`.

**What cannot be fixed.** The cluster has three kinds of storage: the bucket, the coordinators and the servers. If the first is down during a rollback, and every disk of the other two is then lost, no copy exists. The only alternative is to refuse rollbacks during an outage, which the manual rules out.
The command reports success only once half of the servers have stored the rollback; with the coordinators' copy alone it stays undecided (`WitnessTest.oldDiskCannotLoseRollbackAcknowledgedDuringBlobOutage`). A restore without most servers needs `--force`, and warns that such rollbacks must be repeated.
The script of `operator-k9` erases all those disks, and so still reports this one loss. `RestoreScenarioTest.rollbackDuringABucketOutageSurvivesTheLossOfEveryDisk` is expected to fail.
