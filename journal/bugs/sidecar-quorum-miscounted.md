# A sidecar went back a version after an address was reused, or under a lease override

**Found by** a model that followed up on known issues (`followup-2`, `followup-k10`).

**How it showed.** A sidecar answered from version 2, restarted with an empty disk, and answered from version 1. In one case the only
answering server had taken over a dead server's address. In the other, two cut-off servers answered under `override-leases`.

**Cause.** The quorum matched routing entries by address, so one connection stood for two servers. The start gate and the restore did the same.
A server also reported an override as a lease, although the leader stops waiting for a server once its granted leases have ended.

**Fix.** All three quorums count the ids that the servers report. A routing push has an age code for a server that answers only under an override, and a sidecar does not count it.

Reading showed a third path. The leader needs no announcement once the leases on the previous version have ended, while the servers may still hold leases on other versions.
A sidecar could start from those, and read the expired version after a later override. A second age code marks such servers, and the sidecar then refuses every table with a downloading version.

| Option | Verdict |
|---|---|
| A new field in the push | Earlier clients read trailing bytes as a fragment |
| Report an override as "no lease" | A Java client must start under an override, and must not count a server without leases |
| Count no server with any ended lease | No sidecar could start once one table's deadline had passed in an outage |
| Two age codes below 2^31 - 1 | Chosen. Earlier clients read both as a very old routing |

**Cost.** A sidecar that starts under an override, after the granted leases have ended, stays unready, even with an intact floor file: an old file looks the same.
The operator can waive version order. The fix needs both the servers and the gateway to be upgraded.

**Tests.** Each fails when its part of the fix is disabled.

| Disabled part | Test that fails |
|---|---|
| The sidecar matches by id, skips overrides, and refuses downloading tables | Three cases of `StaleStartTest`, one for each |
| The age code of an override | `RoutingValidityTest` |
| The server derives the codes from its granted leases | `RoutingAgeTest`, added because `RoutingValidityTest` still passed |
| The start gate takes the ids from the answers | `WitnessQueryTest`, added because `ServerWitnessesTest` still passed |
