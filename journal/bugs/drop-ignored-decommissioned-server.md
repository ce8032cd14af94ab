# `drop` succeeded while a decommissioned server still served the table

**Found by** a model testing swaps (`swaps-4`).

**How it showed.** A server was cut off, and was decommissioned while it ran. `drop` exited with 0, and the server answered until its leases ended.

**Cause.** The leader took every decommissioned server for stopped.

**Fix.** It remembers a server that was unresponsive or still had partitions (`swaps2-6`) at its decommission, in an optional field of the state, until that server's leases have ended. It forgets the server earlier
when it reports no lease, a new process has its address, or its disk is reported as erased.

**Cost.** `decommission` alone no longer ends the wait of a `drop`, which takes at most one swap deadline under one leader. That wait also follows if a drained server that has kept its files is stopped before its decommission (`swaps3-5`). A leader of release 0.3.0 still answers a `drop` as that release did.

**Tests.** `LeaseScenarioTest.dropNamesADecommissionedServerThatIsStillRunning` and `newLeaderNamesADecommissionedServerUntilItHasNoLease`.
