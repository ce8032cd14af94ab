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
