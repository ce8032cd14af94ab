# A sidecar's saved servers were all in one zone

**Found by** a model testing the client (`client11-5`).

**How it showed.** After a replacement zone by zone, a sidecar could not start while the last zone was down.

**Cause.** It saved the 12 newest servers, whatever their zones.

**Fix.** It takes them from each zone in turn.

**Test.** `KnownServersTest.savedServersIncludeEveryZone`.
