# Repeated disk stalls fail hundreds of a busy client's lookups

**Found by** a model testing clients and access (`client5-4`), after the [earlier fixes](disk-stall-fails-new-lookups.md).

**How it showed.** On an overloaded host, the disks of all three replicas stalled for 800 ms every 6 s. In 3 of 20 stalls, 233 to 314 lookups of a client with 500 a second failed with `UnavailableException` before their timeout of 1 s. One of the two runs also had `OverloadedException`.

**Cause.** Not proven. The lookups probably wait at full send windows, cause no ping there, and fail once every replica counts as unresponsive.

**Why it is open.** The queueing model does not reproduce it at that interval, with up to 90% of the keys cached and with or without short pauses of the servers. With a stall every 1.2 s and pauses of up to 60 ms it fails over 300 lookups in a stall, but the first of them with `OverloadedException`. No fix was tried, because none could be checked against the reported failure.

**Test.** `SharedStallTest.busyClientFailsNoLookupInRepeatedDiskStallsOfLoadedServers` is expected to fail. It has the shorter interval.
