# A rollback after a restore skipped a version that had been reported as live

**Found by** seed 4,966,323 of the simulation, one of 100,000 new seeds on f947fd28. It was not run on real processes.

**How it shows.** The only server is cut off, so version 3 goes live when the leases on version 1 end. The coordinators lose their state 1.5 s later. The restore finds version 1 active and repeats the swap.
No lease proves that time is left, so the leader rolls back to the build of version 1.

**Cause.** Judging by the restored state, neither the server's routing nor the bucket showed that the swap had finished. An outcome is reported before the bucket has it.

**Fix.** A publish stays pending until some server reports a routing with its first flip. A restore reads that routing, and goes forward from it.
A first form waited for the dataset's last flip. That also delayed the outcome after a table had joined a dataset, in healthy clusters, and three seeds failed.

**Cost.** With every server cut off, a publish stays pending past its deadline. The old version's leases end on time all the same.

**Tests.** `ZoneMajorityScenarioTest.publishIsNotLiveWhileNoServerKnowsOfItsFlip` and `FaultSimulationTest.rollbackAfterARestoreKeepsAVersionThatWentLiveWithoutItsServers`.

**The other failing seed.** In 4,968,926 the checker was wrong. A restore lost the outcome of a cancelled version, so the checker no longer counted the deadline from its publish. It now does so as before the restore, unless that version is served again; a model reviewing the change asked for that condition.
