# After `swap.deadline` was shortened, old leases were taken for expired

**Found by** a model following up known issues (`followup-7`, `followup-k14`).

**How it showed.** A zone flipped while most servers were cut off with 30-minute leases, so a restarted sidecar went backward. A cut-off server also served version 1 after the reported deadline of version 2.

**Cause.** The leader judged its predecessors' leases by its own setting.

**Fix.** The state stores the longest lease that may be running. A new leader uses it until every server has its routing, or that time has passed. Swaps in between get the longer deadline, and `status` reports it.

Both scripts assume what no correct leader can do. `followup-7` waits for the flip that must not happen, and so ends in a harness error. `followup-k14` expects a cut-off server to stop before its lease ends; nothing can reach that server.
The tests check what its report expects instead: the swap stays pending, and the reported deadline is true. `noZoneFlipsWhileMostServersHoldLeasesOfALongerDeadline` has the case of `followup-7`, and `swapIsPendingWhileAnIsolatedZoneServesUnderALongerLease` that of `followup-k14`.

A model testing this fix showed that the stored duration is missing after a leader of 0.3.0 (`swaps-2`). The leader now also learns it from the leases in the first heartbeats.
It showed too that `deadline_at_millis` fell back to the short deadline during a longer swap (`swaps-5`); it now follows the swap's own expiry.

A restore reads it from the bucket's list of servers. If every reachable server has restarted after a leader of 0.3.0, nothing tells the leader of the longer leases. It then counts each server that has not reported as a lease holder without a time limit,
stores their ids for its successors (one flag for the cluster blocked flips indefinitely beside a dead server: `swaps2-5`), and flips no zone while those servers are a quorum. That keeps P2. The true deadline of such a server is recorded nowhere, so no leader can report it.

`drop` names such a server too, until it reports or is decommissioned (`swaps3-3`).

**Cost.** The events document has two new optional fields, which a 0.3.0 leader erases. After an upgrade in which every reachable server restarted,
swaps wait while most servers of most zones have never reported, until those return or are decommissioned.

**Tests.** `LeaseScenarioTest`. `noZoneFlipsWhileMostServersMayHoldLeasesOfUnknownDuration` replaces an expected failure that also required a flip once those leases had ended, a time that no leader can know.
