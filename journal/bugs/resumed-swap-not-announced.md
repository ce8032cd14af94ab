# A gateway went back a version after a restore resumed a swap

**Found by** the simulation, in seed 4,801,065. It was not run on real processes.

**How it showed.** Version 3 was fully downloaded, and servers without a lease on version 2 sent a gateway to it. After a restore, that gateway restarted without its floors and read version 2.

**Cause.** A starting gateway waits for each announced version, and the routing announces every version of the kind `restore`. Since a resumed swap keeps its own kind, it was not announced,
and the restore had lost the announcement of the version that it replaces.

**Fix.** A restore marks each published version that never flipped as possibly delivered, so its successor inherits the announcement.

**Tests.** `FaultSimulationTest.resumedSwapInheritsTheAnnouncementOfTheVersionThatARestoreEnded`.

**Later seeds.** Of 100,000 new seeds on c4ee37b1, one fails: 4,908,996. Two processes have one server id, and the simulated operator decommissions that id and stops the wrong one.
The other is cut off and keeps running, which the guarantees exclude from P2. The simulated operator now also stops a duplicate that is cut off or paused, as the guarantees require (`FaultSimulationTest.decommissionStopsEveryProcessOfTheServer`).
