# `dataset create` succeeded before every zone had flipped

**Found by** a recorded history, and explained by a model testing the client (`client12-1`).

**How it showed.** A dropped table joined while zone b was cut off, and a publish followed. The command exited with 0, and a client of zone b then read version 2 of that table and version 1 of another.

**Cause.** The wait ended once the newest version was no join and no table served a number of its own. A dropped table serves none.

**Fix.** After a superseded join, it waits for the pending version, and then until most servers of each zone have its flip. The first form compared the zones' numbers,
which a rollback raises without reaching the zone (`client12-5`).

**Test.** `DatasetScenarioTest.joinOfADroppedTableWaitsForEveryZoneAlsoAfterALaterVersion`.
