# A server that joined after a drop let a restarted gateway go backward

**Found by** the simulation, in seed 3,042,687 of the new command seeds.

**How it showed.** A server was cut off with a lease. The only table was dropped, another server joined, and a new version flipped. A gateway that restarted with an empty disk then read the dropped version.

**Cause.** A joining server does not count against stale ones until they know it. That rule applied only while some build was placed, and after the drop none was.

**Fix.** It applies once any table has had a version.

**Tests.** `LeaseScenarioTest.serversThatJoinAfterADropDoNotOutvoteThoseThatStillServeTheTable`.
