# CI runs in three stages

**Problem.** `.ci/run` took 26.7 minutes on 32 cores, and must stay under 25. It was one Maven build, in which a module waits for the *tests* of its dependencies.

| Critical path | Time |
|---|---|
| protocol, format, object-store, input, partitioner, builder, spark, distribution | 10:30 |
| Integration tests, 9 at a time | 9:20 |
| Promise check | 6:31 |

The first guess was that the client's model tests (6:53) were the critical path. The path through them, the gateway and the CLI is 9:50,
so making them free would have gained nothing.

**Options.** The totals are estimates from the times per class in one log.

| Option | Total | Verdict |
|---|---|---|
| One build, with several JVMs per module | 21 to 22 min | Classes that never ran together would share ports and directories |
| Build, then unit tests, then integration tests, then the promise check | 22 to 23 min | The fallback if stage 2 proves too busy |
| Model tests beside the integration tests, at a low priority | 19 min | They would still compete for memory bandwidth with tests that have timeouts |
| The promise check beside anything | | [It starves](bugs/ci-starved-its-scenarios.md) |
| The stages below | 20 min | Chosen |

**Decision.** `.ci/run-stages` runs:

1. The linters, the build and the model tests. Nothing here depends on real time, so it may use every core.
2. The integration tests, the simulation in two JVMs, and the other modules' tests, four modules at a time. Below 16 cores, these three run in sequence.
3. The promise check, alone. On 32 cores, its three runs of a few scenarios overlap each other, but not the main set. In sequence they took 180 s, and the stages 371, 650 and 485 s.

The unit suite is defined by excluding the other suites, so a new test cannot be left out.
Stages 2 and 3 skip the compilation, so they write nothing that another run reads. Their class paths have the modules' class directories, as in `mvn test`.

**Order of the integration tests.** Their 58 classes sum to 4,560 s. Replayed on 9 JVMs, the file system's order takes 607 s (median of random orders),
alphabetical order 583 s, reverse alphabetical order 548 s, and longest first 509 s. The last needs a file of durations that would go stale, so CI uses reverse alphabetical order.

**Cost of the model tests.** The profile is flat, and most of it is the client's own code. `SecureRandom`'s lock, `EmbeddedChannel` and leak detection were suspected, and are not among the top entries.
Four seeded scenarios, with identical results in every variant, took this much CPU time on the test thread (one run each, on shared cores):

| Variant | Seconds |
|---|---|
| Before | 32.9 |
| An event heap with primitive keys, no wrapper exception per failure, a primitive sort | 29.6 |
| That, with transparent huge pages | 26.0 |
| That, with the parallel collector instead | 26.7 |
| That, with both and a young generation of 1 GB | 22.5 |
| The last, with compact object headers | 23.2 |

The profile `model-tests` uses huge pages and the parallel collector. Other tests keep G1, because they depend on short pauses.

## Chance failures

One failed test refuses a release, so a model read every integration test and CI scenario for races, and ran a selection on three cores at two to five times CI's load.

| Finding | Evidence | Change |
|---|---|---|
| `swap-under-large-batches` is bound by the CPU, and more so than in 0.4.0 | See below | None. Commit 7cebb2b5 reserved eight cores for it, and was reverted: the reviewer found that this hid a real cost, and the test was not wrong |
| `SuppressionTest` needed a new client to read 1,000 keys within the 2 s of `suppress` | Reading | The command takes `client.timeout` from the configuration, and the test sets 30 s |
| `WideRowsTest` had Jedis's timeout of 2 s, `CanaryTest` one probe of 1 s for the leader, and `ConsoleTest` and `TemporaryClusterTest` a wait of 10 s | Reading | One minute, like the other steps that are not about timing |
| `ServerOutageTest`'s automatic rollback has 1.84 s until the leases end | It took 0.08 to 0.15 s in five runs at CI's load. With three clusters and a browser on three cores it took 1.4 and 1.6 s, and lookups failed in both runs | None. The margin is an eighth of the deadline, as in 0.4.0 |

**Large batches.** The table has the latency of the 5,000-key batches, whose timeout is 5 s. Each latency is from one run, and those of the scenario alone were taken under a profiler.

| Machine | Release | Median | Highest | Failed runs |
|---|---|---|---|---|
| CI, on 32 cores | This | | 0.54 s, in the slow log | 0 of 1 |
| Three cores, alone | 0.4.0 | 0.20 s | 1.4 s | 0 of 1 |
| | This | 0.78 s | 4.1 s | 0 of 2 |
| Three cores, beside one more scenario | 0.4.0 | 0.43 s | 2.7 s | 0 of 3 |
| | This | 1.78 s | Timeout | 3 of 3 |

The client's I/O threads used about 19 µs per key, against 8.5 µs in 0.4.0. The scenario has no TLS, so 0.4.0 encrypts nothing, but every datagram is sealed.
The scenarios' JVMs stop at the C1 compiler, which has no AES-GCM intrinsics, and AES-GCM had a fifth of the callers' profile. The rest of the difference was not isolated.

**Suspected, and not confirmed.** With a server paused for up to 400 ms about once a second, 600 clients lost no final report at `close()`, 80 clients sent all of their 500 lookups as datagrams,
and 100 outputs of `get --explain` were consistent. All 22 builds of `damage-patches` had eight patches, under 11 random hash seeds, where the scenario needs five.
