# The independent promise check of 0.5.0

**Found by** a model that wrote none of the code. The verdicts are model-labelled. Earlier checks are in [promise-check.md](promise-check.md).

**Result.** On commit `e85038e0`, no checked promise was violated, and no answer was wrong. Seven scenarios each ran once, with 1,347,475 calls,
1,669,454 checked values and absences, 389 operator requests, 249 table versions and 67 faults. The checker detects 21 of 21 planted violations.

## Method

The promises come from the requirements, the README, the changelog and the manual. The recorder and the checker extend those of earlier models.
They share no code with the product or with `testing/promise-check`, and are not in the repository.

Each scenario starts a blob service, three coordinators, one or two servers in each of three zones, two sidecar gateways and a shared one.
Every node is a process with its own network namespace, and uses TLS and tokens. All of them share four cores.
`swap.deadline` is 20 or 60 s, `lookup.warm_up_lookups` is 100, and the JVMs have a 256 MB heap, the serial collector and only the C1 compiler.

Four tables have up to 1,000 keys each. Two form a dataset, and one has several columns. Each value names its table, build and key, and an eighth have over 1 KiB.
In each zone, one client sends 400 lookups per second, open loop (200 in `heavy`). Further callers use the client cache, TCP, no zone, version tokens,
a new client every two seconds, HTTP and the Redis protocol. Each call is recorded with its start, end, version, values and error.

Concurrent operators use the admin API to publish, roll back, retry, stage, suppress, drop, purge, freeze, drain and change policies. They also publish builds that must fail the canary check.

| Scenario | Faults |
|---|---|
| `scripted` | Fixed steps, mostly through the command line. Then an outage of all coordinators and the bucket, blocked UDP, a zone cut off past the deadline, and all servers paused and killed |
| `sweep` | One at a time: a server killed, stopped, paused, cut off, without UDP, or with an empty, old or corrupt disk; the leader killed, paused or cut off; a sidecar with an empty disk; the bucket killed |
| `heavy` | Overlapping random faults, and lost, altered and duplicated datagrams, while a fourth zone is added and removed |
| `upgrade` | Each process goes from 0.4.0 to 0.5.0 in random order, followed by `finalize-upgrade` |
| `restore` | All coordinators lose their disks, among other faults |
| `zone-down` | A zone is cut off for longer than the deadline, among other faults |
| `network` | Pauses, one-way and flapping cuts, and the datagram faults |

The violations are planted into the record of `sweep`, and each must add a finding of its own rule. They include a wrong value, absence, field, chain and build id,
a mixed batch, versions that go backward or outlast the deadline, a suppressed or dropped key, a lost publish, a reused number and a slow failure. The fixed steps have no planted violation.

## Verdicts

Every promise in these two tables held. A count of a few steps shows only that the feature works once.

| Promise | Checked |
|---|---|
| P1: each value and absence is that of a published version | 1,669,454 answers |
| P1: a batch or transaction has one version | 137,927 calls |
| P1: an acknowledged version is kept, and names one build forever | 114 publishes and rollbacks |
| P1: a repeated or late command takes effect at most once | 5 cases |
| P1: a build with a missing or corrupt partition never goes live | 2 builds |
| P2: no version goes backward in a client or sidecar | 1,198,087 calls |
| P2: version tokens and exact versions are honoured | 73,975 calls |
| P2: a new client reads the live version or a later one | 3,818 calls |
| P3: no older version is served after the deadline | 664,838 calls |
| P4: swaps and drains leave each zone a replica | 23,334 calls of clients that reach only their zone |
| P4: without a replica, lookups fail fast | 4,259 calls from 1.2 s after the fault; the slowest took 6 ms |
| No lookup fails while at most one node is faulty, except through a faulty gateway or in a dropped table | 375,130 calls |
| Lookups continue without the coordinators and the bucket, or without one zone | 38,070 calls |
| Every error is a documented one | 115,349 errors |
| The cluster recovers, and no process exits by itself | 7 scenarios |
| A restore keeps the versions and their order | 1 restore |
| A rollback's target was live, and is neither purged nor dropped | 29 rollbacks and restored versions |
| The canary check rolls back no good build | 6 table versions rolled back |
| Freezes, policies and staged builds are kept | 8,549 reads |
| No answer comes from a version before a confirmed drop | 52,902 answers |
| Retention keeps the builds in use, and a purge deletes the others | 57 cases |
| A dataset is read from one version, also by the new `CHAIN` | 34,073 calls |
| Rights on tables, and revocation | 4 steps |
| Logs hold no keys, values or secrets | 127 files |

| New in 0.5.0 | Checked |
|---|---|
| Suppressed keys are absent, also in caches and after a rollback | 70,433 answers and steps |
| Selected fields, in Java, HTTP and `HMGET` | 24,921 calls |
| An answer names its build | 1,436,990 answers |
| The client cache obeys P1 to P3 | 114,133 hits |
| Lost, altered and duplicated datagrams cause no wrong answer | 9 faults; 3,462 retransmissions in all scenarios |
| Clients use TCP within 3 s after UDP is blocked | 4,410 calls |
| A zone is added and removed | Once |
| File format 2 is served | The table of several columns |
| A token's rate | 1 step |
| `top`, `get --explain` and `Server-Timing` | 3 steps |
| `diff` and `export` are exact | 2 steps |
| `--expect-rows`, and the limit on removed keys | 2 steps |
| A second cluster serves a build from `copy` | 1 step |
| The client of 0.4.0 keeps working | 18,564 calls |
| A rolling upgrade from 0.4.0 fails no lookup, except through the gateway that restarts | 1 order of 10 processes |

**Not checked.**

- Latency, throughput, fleet size, the two disk reads, pacing, token priorities, spare memory and the takeover of slow downloads.
- The deadline at its default of 30 minutes, clock faults, power loss, full or hung disks, reordered datagrams and the rotation of ticket keys.
- Input formats other than CSV, Delta Lake, Iceberg, Spark, partly rewritten directories, patches, the other publish checks and the size limits.
- Certificate renewal, `hide_unreadable_tables`, `override-leases`, `restore --force`, the drain of several servers at once, a return to 0.4.0, and stores other than the blob service.
- Metrics, alerts, the console and the Helm chart.

## Observations that are not violations

| Observation | Explanation |
|---|---|
| 3,280 answers came from a version that no zone had activated | The coordinators were down at its deadline, so clients moved to the verified version, as the guarantees say. |
| A rollback was still pending 15 s after its deadline | Coordinators, servers and the bucket were cut off in turn. No older version was served after the deadline. |
| Two lookups failed with `OverloadedException` before the first fault | The recorders' JVMs were starting on the shared cores. That period is excluded from the availability check. |
| A build failed within 2 s while the bucket was down | Only transfers of files are retried for ten minutes. |
| A shared gateway refuses `HMGET` by default | It requires a version token, which the hash commands cannot carry. HTTP's `fields` works there. |

## What went wrong in the harness

Before the final commit, 18 scenario runs ended on `3e10c055`. Four of them failed, each through a wrong expectation of the harness, and the other 14 passed.

- A CSV column named `value` became the only value column, so the table had no fields.
- The harness sent `HMGET` to the shared gateway, wrote a token's rate in the wrong section of the tokens file, and inspected the build that it had corrupted.
- `copy` ran before the target's blob service had started. It then rightly refused format 2 for a target without a feature level, and a build with a key that only the source suppressed.
- A `freeze` got status 503 and took effect, as the admin API allows. The step now repeats the request as documented.

At 1,000 lookups per second and zone, with the default warm-up, the four cores were saturated and a server took 20 s to restart. That left too few faults in a run, so both were lowered.
