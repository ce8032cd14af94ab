# The second publish of a zone outage was never judged

**Found by** a model testing the core (`core11-2`).

**How it showed.** With zone c down, clients without a zone stayed on version 1 while the other zones flipped to 2 and then to a bad 3. When c returned, version 3 went live.

**Cause.** Version 2 retired before anybody had read version 3, which left no baseline.

**Fix.** A swap that waits only for an unreachable zone yields to the next publish, unless it has no verdict and its predecessor still gets enough lookups for one. Keeping version 2 as the baseline
was rejected by reasoning: two bad builds in a row would pass.

**Cost.** That publish waits until the zone returns or the deadline passes. Its clients could not have read it earlier. A rollback does not wait.

**Test.** `CanaryScenarioTest.publishWaitsWhileTheClientsOfAnUnjudgedVersionReadItsPredecessor`.
