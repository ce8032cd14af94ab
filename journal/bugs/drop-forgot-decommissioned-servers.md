# `drop` succeeded while a decommissioned server still served the table

**Found by** a model testing the core (`core4-4`, `core4-5`).

**How it showed.** `drop` exited with 0, and a client that reached only that server still read the table. Either the server had been cut off under a longer `swap.deadline`, or it was cut off at the end of its drain
and decommissioned within five seconds.

**Cause.** The leader forgot longer leases once all members had reported, and a decommissioned server is no member. It also remembered a removed server only if its own state gave that server partitions,
but a handover ends without that server's acknowledgement.

**Fix.** Longer leases also wait for the removed servers. A removed server is remembered unless its own last heartbeat reports no build, and no earlier process with its id may still run.

A model testing this fix showed that the heartbeat of a decommissioned replacement ended the wait for its predecessor (`swaps5-2`). Such an id now waits until its lease has ended or its disk is reported as erased.

**Cost.** A shortened deadline waits for a stopped, decommissioned server until its lease has ended or its disk is reported as erased.

**Tests.** `LeaseScenarioTest.dropNamesADecommissionedServerWithALongerLease`, `dropNamesAServerWhoseReplacementWasDecommissioned` and `dropNamesADrainedServerOnlyIfItMissedTheHandover`.
