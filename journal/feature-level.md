# One feature level instead of rules for older leaders

**Problem.** Each release so far let its predecessor lead, and the restore has a dozen rules for what such a leader forgets. That cannot work for a fact whose loss serves wrong data, such as a suppression list.
Release 0.4.0 knows no level, so every refusal had to be built from a check that it already makes.

| To keep 0.4.0 from | Options | Choice |
|---|---|---|
| Leading | The state's format version | It exits with "too new". |
| Joining | The format version alone | Not enough: its start gate installs a copied database without decoding it, so with an empty disk it would vote. Members now refuse callers that state no level. |
| Restoring | Servers refuse their routing; an unreadable `cluster.json`; another cluster id in it | The first and the last. `--force` does without servers. For an unreadable marker, 0.4.0 advises deleting it. For another id it stops and quotes the id, so the id carries the reason. |
| Serving under an override | The format version of `routing.bin`; a check in `override-leases` | Both, since a server that was down during the raise has an old file. |

**Processes that are down.** Asking every process at the moment of the raise would refuse the first use of the level: the removal of a lost zone, which took a coordinator with it.
So the state keeps each process's last report. One that was downgraded while it was down is refused when it returns.

**Check against the real 0.4.0**, on a local cluster of three coordinators and three servers. Before the raise, 0.4.0 coordinators led on the new state and published, and `zone remove` named the one older coordinator and the one older server.
After it, each of these failed with its reason: a coordinator on its own disk and on an empty one, a server on its own disk and on an older one, an override of that server, the older `override-leases`, and a forced restore.
The older `status` and `get` still worked. A restore by the new release kept level 1. The tests in the repository send the requests of 0.4.0, but do not run it.

**Not covered.** The older `override-leases` can override a server that has not heard of the raise. A cut-off process whose id another has taken over keeps its leases, whatever its release.
The refusal of the bucket ends with advice about `blob_store.prefix` that does not apply.
