# A restore reactivated the predecessor of a swap that had flipped

**Found by** a model reading the code.

**How it showed.** In the simulation, the last snapshot was written after a swap's first flip, and the only routing was older than the swap. The restore made the old version active in every zone, although clients had read the new one.

**Cause.** Only a snapshot that had retired a version overrode the routing.

**Fix and cost.** A version is also restored as retained if a newer snapshot has activated a successor that the routing does not announce. Lookups then fail until the newest build has downloaded, and that swap gets no canary check. A routing that announces the successor may be the newest one, so the swap resumes as before.

**Test.** `RestoredFactsScenarioTest.routingFromBeforeAFlippedSwapDoesNotActivateItsPredecessor`.
