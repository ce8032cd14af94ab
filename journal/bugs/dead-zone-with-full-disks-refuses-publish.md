# A dead zone whose disks were full refuses a publish (open)

**Found by** seed 3,509,434 of the simulation. It was not run on real processes.

**How it shows.** The only server of a zone reports a full disk and then dies. A later publish is refused for a lack of space in that zone, although its replacement would have room. Nothing is lost, and the refusal names the zone.

**Cause.** The check uses each server's last report, and an unreachable zone declares no server lost.

**Why it is open.** No fix was tried. Ignoring that zone would admit a build that does not fit if the same server returns. Decommissioning the server or starting its replacement should end the refusal.

**Test.** `FaultSimulationTest.fullDiskOfADeadServerRefusesNoPublish`, which is expected to fail.
