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

## A sample of bounded cost

**Problem.** On 300 servers the canary used about a tenth of the cores, the server machines gained 110,000 sockets, and the phase took up to 39 s.
Each server compared 640 keys a second for as long as the old version was active, so the sample grew with the fleet. The sockets had a second cause.
The benchmark builds a table's two generations at the same time, so they have different hash seeds, and a key's old partition is on a random other server.

| Option | Outcome |
|---|---|
| Probes through the lookup protocol | Not built. Over TLS it is the same mesh. As datagrams it needs tickets for servers, and 0.4.0 peers still need the HTTP path |
| A few servers sample for the zone | Rejected: they see a few hundredths of the keys, so a table with 200 lookups gets no verdict |
| The leader relays key hashes in heartbeats | Rejected: it needs a search by hash, and the HTTP path remains for 0.4.0 |
| A fixed sample | Rejected: 4,096 keys give no verdict under a hit rate of 1.2%, where 100 servers gave one at 0.01% |
| **A first sample of 4,096 keys that grows while evidence is lacking, and remote lookups only if the verdict depends on them** | Chosen |

The hits in the old version cannot exceed the number of keys. So a build that has half of the sampled keys passes the default policy whatever the old one holds, and no peer is asked.
Otherwise a server pairs the keys whose holders follow it in a ring. Choosing them by hash keeps the pairs unbiased. Counting every key that happened to have a result would have favoured early lookups.
The leader derives each share from the latest reports, so it keeps no history, and a server keeps the largest share that it was given.

`CanaryShareScenarioTest` runs the real leader and the real sampler for one table on a group of 50 servers, with 20,000 lookups/s unless stated. "Before" is the same code without shares, in 3 runs; "after" has 20. Figures are means.

| Case | Rolled back, before; after | Connections | Keys probed | Seconds to the outcome |
|---|---|---|---|---|
| Same seed, 70% hits | none | 0; 0 | 83,000; 15,300 | 4.9; 4.9 |
| New seed, 70% hits | none | 2,450; **0** | 83,000; 15,300 | 4.9; 4.9 |
| New seed, 30% hits | none | 2,450; 603 | 83,000; 15,300 | 4.9; 4.9 |
| The same at 500 lookups/s | none | 1,374; 962 | 2,075; 2,075 | 4.9; 4.9 |
| New seed, no hits in either version | none | 2,450; 2,450 | 83,000; **121,800** | 4.9; **6.8** |
| New seed, hits fall from 70% to 15% | all | 2,437; 182 | 13,000; 8,400 | 1.4; 1.5 |
| New seed, from 70% to 28% | all | 2,437; 216 | 13,000; 8,500 | 1.4; 1.6 |
| New seed, from 70% to 0 at 100 lookups/s | all | 211; 209 | 222; 224 | 3.0; 3.0 |
| New seed, from 0.3% to 0 | all | 2,450; 2,450 | 21,700; 28,900 | 1.8; 2.7 |
| New seed, from 0.05% to 0 | all | 2,450; 2,450 | 103,000; 102,900 | 5.9; 5.9 |

More keys are probed than the sample holds, because later lookups displace earlier ones. That grows with the logarithm of the lookups.

**A first form failed.** It judged on any 50 paired hits. After a new seed, the 2% of keys that stay on their server supply about that many, and a build that kept 60% of the hits was rolled back in 1 run of 20.
While keys are deferred, a verdict now needs 128 paired hits, unless the hits are under half of the policy's minimum.

On real processes: `run-scenario swap-tables` with TLS, 48 servers in three JVMs, 10 tables and 6,000 lookups/s, all on three cores. Three alternating runs each; how many tables got a new seed varied with the builders' order.

| | 0.4.0 | With shares |
|---|---|---|
| Connections opened during the swap, for any purpose | 2,092, 2,147, 1,127 | 111, 89, 168 |
| CPU-seconds of `canary-sampler` | 14.2, 13.0, 7.8 | 2.1, 2.3, 2.6 |
| CPU-seconds of the virtual threads that answer HTTP | 10.3, 9.8, 4.6 | under 1.4 |
| CPU-seconds of all server threads | 97, 95, 70 | 42, 49, 51 |
| Canary phase, in seconds | 25.6, 31.0, 9.9 | 8.6, 4.5, 10.0 |

Three cores cannot carry that cluster through a swap, so 63,000 to 141,000 lookups failed in every run of both.

**What remains.** After a new seed, a table with a hit rate of a few percent still connects every pair of servers in a group. Any design must read 50 divided by the hit rate keys on their old holders.

Two known issues stayed open at first. For rare hits, one server would have to keep and read 50,000 keys for a hit rate of 0.1%; the shares grow only up to its 8,192. Probing the old version's recent hits would need no more memory,
but it would reject a dataset that renumbers its keys, unless a second statistic confirmed it. For skewed traffic, unbiased estimates by lookup and by key both need each sampled key's lookup count, which costs a hash and a map update in every lookup. Neither was built.

## Rare hits

**Problem.** One server's full sample has 8,192 keys, so below a hit rate of 0.6% it lacks the 50 hits for a verdict, and a build without any of the keys went live.

Only the last option was built.

| Option | Outcome |
|---|---|
| A larger sample | Memory and insertions on the lookup path for every table, and a longer check for every good build with rare hits |
| Judge by the live hit rates, confirmed by the old version's recent hits | A flood of absent keys would roll back a dataset that renumbers its keys |
| **The live hit rate only starts a search: eight times the probes, in one sample after another, up to 80,000 keys** | Chosen. The paired keys still decide, so the leader and the report's format are unchanged |

A local cluster with one server per zone had 8,000 lookups/s through a gateway, of which 0.3% found a key. In one run each, a build with none of the keys was rolled back after 22,389 keys, and 0.4.0 did not roll it back.
A good build's `push --wait` took 35 s there, and 25 s with 0.4.0, on a heavily loaded machine.

The leader waits for at most the soak time and ten seconds after each flip, so still rarer hits can pass. So can a single burst, since its other keys are gone.
Skewed traffic and the connections after a new seed are unchanged. Both remedies that were considered would pass a build on less evidence: requiring the hit rates by key and by lookup both to fall, and accepting the old version's recent hits in place of requested keys.
