# Every swap failed while a zone's only server was draining

**Found by** a model testing the operator's tools (`operator-5`).

**How it showed.** One of two servers was drained, and the other died and was decommissioned. Each publish was saved, and was rolled back in all zones at its deadline.

**Cause.** The draining server got the live partitions back, so its zone blocked the first flip. New builds were never placed on draining servers.

**Fix.** Draining servers receive new builds while their zone has no other running server.

A model testing this fix showed that the swap still failed if the other server died after the placement (`swaps2-4`). A zone that lacks live partitions, and has no server
that can take them over, no longer holds back the first flip once its other servers are lost, or the swap is late.
Without that delay, five of 100,000 seeds flipped while such a server was returning (`FaultSimulationTest.drainingZoneBlocksTheFirstFlipWhileItsOtherServerMayReturn`).

Such a zone does not block the next publish either (`swaps3-4`).

**Tests.** `zoneWithOnlyDrainedServersDoesNotBlockTheNextPublish`, `zoneWithOnlyDrainedServersDoesNotFailTheSwap` and `SavedVersionScenarioTest.drainingServerGetsNewBuildsIfItsZoneHasNoOtherServer`.
