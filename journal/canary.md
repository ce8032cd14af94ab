# The canary check, and the identity of a build

## Judging the build

**Problem.** The leader compared two versions' live hit and error counters, summed from the differences between heartbeats. A leader
elected at the first flip had no baseline and no rate, so a build that lacked 95% of the queried keys went live. One `getAll` of absent
keys, or one server's damaged files, changed the counters and rolled back a good build.

Only the last option was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Store the baseline in the quorum | Survives the leader, but still judges the traffic |
| Look up the old version's recent keys in the new one before any flip | No caller would see a bad build. But a dataset renumbers its keys, so a good refresh would be refused |
| The same sample in both versions, from local files only | No evidence when a new seed or partition count moves the keys to other servers |
| **Sample keys requested from the new version, look them up in both, and ask other replicas where the local files give no answer** | Chosen |

Servers report totals, so the leader keeps no history. A read is an error of the build only if it fails on two replicas. A server
samples at most 32 keys per 50 ms, which bounds both the extra reads and the weight of one batch.

**Costs.** The first zone reads a bad build until the first reports arrive. A cluster with one copy never rolls back for read errors.

## Builds that share an id

**Problem.** The record cache and the catalog were keyed by build id, which a publisher may choose.

The cache is now keyed by a number that each opened file gets, so no naming rule can make it wrong. A lookup carries a SHA-256 prefix of
table and build id: with a cheap mix, one table's publisher could choose an id that collides with another table's. The first form of
this change would have locked out released clients during a rolling upgrade, so a plain id is still answered if only one table has it.

## Distinct keys

One reader that polled one removed key rolled back a good build, because each lookup counted as a key. A server now counts a key once per version.
Each replica group can sample the same key, so the leader judges a zone by its group with the most keys. Sending key hashes to the leader would
be exact, but would add up to 80 KB to a heartbeat.
