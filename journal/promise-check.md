# The independent promise check

**Method.** A model that had written none of the code listed the promises in the requirements and the docs, and wrote its own recorder
and checker. It recorded Java, HTTP and Redis clients in 13 scenarios on real processes, while it killed, paused, cut off, wiped,
corrupted and restored nodes. The checker detects 12 of 12 planted violations.

| Finding | Why the project's own tests missed it | Fix |
|---|---|---|
| Three old coordinator disks formed a quorum, lost an acknowledged publish and reused its number | No test started old disks before their witnesses | A new quorum always needs the witnesses |
| A batch mixed two versions when one key moved to the successor | The simulation runs the version rule, not the dispatcher | Lookups of the older version are cancelled |
| A restore brought back a dropped table | It needs a loss within 2 s of the drop | A drop is acknowledged once the bucket has it |
| A gateway with an old or empty disk went back a version in a cut-off zone | Only intact and corrupt floor files were tested | A sidecar catches up at every start |
| A restarted server without routing turned fast errors into timeouts | | Such a server is not waited for |
| A token for a staged successor was refused after the deadline | | The client follows the successor |
| That fix made a token lookup time out during a flip | | The lookup is routed again if the activation has arrived |
| A late heartbeat of a killed process took the live one out of rotation | | The live process is accepted again at once |
| A follower could not rejoin a leader whose disk was corrupt | | Such a member passes the start gate again |

Fresh simulation seeds found a P3 violation after these fixes; see simulation.md.

A second model read every change to an existing fault test and found five that weakened a check: two in the simulation, a doubled
timeout, a dropped `unfreeze TABLE` case and an exemption in the checker itself. All five were restored.

The check does not cover latency limits, TLS, power loss, full disks, clock jumps, overload or leaks.

Its last run was on commit `650ff97`: all 13 scenarios passed, with 1,611,481 answers and 287 faults. With no usable replica, errors took 3.0 to 4.8 ms at p99.

## A second checker

After the failover window, batched lookups and immediate repair, another model wrote a new harness from the same documents. It adds
overload, disk limits, purge and an upgrade from commit `f90c066`, and has no network partitions, TLS or restore. Four of its 13
scenarios keep their data in memory, because their lookups saturate one shared disk and then time out.

| Finding | Outcome |
|---|---|
| No immediate repair when the leader failed together with both copies | Fixed |
| A rollback that downloads flips with one copy, and the next publish delayed the second | The second copy now goes first. The early flip is intended, and documented |
| The old version answered for up to 100 ms after `--wait` | Documented: servers learn of the retirement by heartbeat |
| With its zone and both fallback groups down, a client exceeds its connection bound | Documented: an answer matters more than the bound |

The last three checks were narrowed to the documented behaviour. A reviewer found the connection check too narrow, and it got a step
with two paused zones. The same reviewer found the unsafe change that local-cluster.md describes, which no scenario covered.

Commit `03a8ae4` passed all 13 scenarios, with 7.4 million answers.

## A scenario that passed by chance

After load shedding was added, the `overload` scenario failed lookups beside a healthy zone. Fixing the retry budget left timeouts, so the shedding
was removed. Repeating the scenario then showed that the code before it also failed, in 2 of 5 runs: the earlier passes were chance. client.md has the fixes of both causes.
A scenario whose slowest lookup comes near the timeout needs several runs.

Further models added scenarios for an upgrade from `08d6259`, mixed releases, large batches and pipelines, and outages of 72 and 180 servers.

Commit `95c4458`: all 22 scenarios pass, with 12 million answers, and `overload` passes 13 times of 13. After a total outage of 180 servers,
the last lookup failed 9.4 s after their restart began. This harness has no network partitions, power loss, TLS or restore.
That commit was reverted afterwards.

On commit `fba96e2`, `overload` failed in 2 of 6 runs.

## Partitions, restore, TLS and slow zones

Another model added eleven scenarios, with 17 planted violations, all detected. Three more models ran the 39 scenarios and reviewed each change.

| Commit | Finding | Outcome |
|---|---|---|
| `dc9a84e` | `overload` and two slow-zone scenarios lost lookups | Fixed by the zone spill and the backlog rule |
| `dc9a84e`, `ca68523` | Valid tokens were refused for seconds while the routing sources were paused or stale | Fixed. I first only documented it, taking it for a double fault; one paused zone is enough |
| `ca68523` | In the model, a slow zone with all others cut off lost lookups | Fixed in the model. On real servers old and new clients both lose lookups; documented |
| `6cffd25` | The token fix kept stale sources from timing out in a large cluster | Fixed |
| `6cffd25` | A replaced model test was less strict | The old workload is tested too |
| `7e8bba0` | With a 30 s timeout, extra routing sources raised 120 servers' connections to 94, against a bound of 80 | Documented |

**Last run.** Commit `7e8bba0` passed all 39 scenarios, with 25 million answers, and one more run each of `overload`, of paused routing sources and of shedding at a higher rate.
Since the slow-zone fix, `overload` has passed 12 times of 12. The scenario with a slow and a paused zone was not repeated; it failed 3 times of 3 on `6cffd25`.
Not covered: power loss, clock drift, packet loss, certificate renewal, `restore --force`, shared gateways and latency limits.

## The harness in the repository

**Problem.** The harnesses above were not kept, so no later change could be checked with them. A model that wrote no product code wrote
`testing/promise-check` from the requirements, the docs and this entry: 73 scenarios, counting each group count.

| Decision | Alternative, not built | Reason |
|---|---|---|
| A network namespace for each node, in a process namespace for each scenario | `local start` and TCP proxies | Servers advertise their own addresses, so a proxy cannot tell who connects. Namespaces also remove port conflicts and leaked processes. The cost is that it needs Linux |
| A gateway that reaches only its own zone shows P4 | The client's count of cross-zone answers | A busy machine also causes those |
| "Fails fast" means an error other than a timeout | A latency limit | It does not depend on the machine |
| Any error is a violation unless the scenario allows it | Checking only declared periods | A forgotten declaration then fails instead of passing |

**On the release.** Commit `1a36fec` passes 41 scenarios and fails these 32, each at the step that tests its defect.

| Scenario | Result on `1a36fec` |
|---|---|
| `reuse-build-id` | 31,309 answers from the dropped table |
| `substitute-partition-in-bucket` | The version goes live; 763 wrong answers |
| `pass-deadline-with-incomplete-successor` | Clients read the incomplete version |
| `roll-back-with-dead-zone` (1 and 2 groups) | Zone c's callers still read the abandoned build after a minute |
| `roll-back-repeated-data`, `roll-back-after-drop` | The rollback serves the same data, or succeeds with the dropped build |
| `retry-push-after-rollback`, `retry-push-after-drop` | `live`, exit code 0 |
| `kill-leader-during-canary` | A build without 95% of the queried keys goes live |
| `damage-server-during-canary`, `request-absent-keys-during-canary` | A good build is rolled back |
| `purge-during-swap`, `purge-interrupted-build`, `purge-decommissioned-server` | Exit code 0 with partition files left |
| `publish-older-build`, `push-older-data-after-undated-push`, `push-future-data-time` | Accepted |
| `restore-freeze-and-policy` | The policy is lost |
| `check-file-permissions` | Other users can read partition files |
| `restart-everything-without-bucket`, `start-gateway-without-quorum` (1 and 2 groups each) | No answer within a minute |
| `damage-publish-record` | No quorum |
| `recreate-cluster`, `expire-zone-certificates` | The gateway, or the server, stays ready |
| `revoke-token` | `doctor` exits with 0 |
| `send-unfinished-auth-commands` | The gateway exits |
| `exceed-descriptor-limit` | Admitted, then stuck on `EMFILE` |
| `decommission-last-server-of-group` | One copy and no warning |
| `reject-manifest-uploads` | The build fails |

**After the fixes.** Commit `59ecc20` passes 71 of the 73, with 6.8 million answers and the upgrades from `1a36fec`. It still counts the replicas of a
server whose certificate has expired, and its `doctor` accepts a revoked token.

**What went wrong in the harness.**

- Two scenarios first passed on the defective release. The substituted partition had out-of-line values, and the old checksum did notice
  it; with only inline values it does not. And at the default load the new leader counted enough lookups to roll back, though only after all
  three zones had flipped. With single-key lookups the release fails 4 times of 4. A scenario for a defect proves nothing until it has failed.
- `reuse-build-id` required that a used id is accepted. Refusing it is as correct, so the scenario now allows both, and still fails on the release.
- On machines with `arp_ignore=1` and `arp_announce=2`, ARP requests went unanswered and links stalled for 30 s or more. An address on each link did
  not help. Links without ARP did.

**Not carried over.** The client's connection bound. The outages of 72 and 180 servers became one of 36, to fit beside other tests.
Overload is a bandwidth limit on one zone, so it does not test the servers' load shedding.

## Patches, datasets and the upgrade

**Problem.** The check knew one table at a time, and none of its builds was large enough to have a patch. Its upgrades needed an old installation, so CI skipped them.

| Decision | Alternative, not built | Reason |
|---|---|---|
| A chain is judged by its values: a person's segments are the cookie's key | Comparing the two version numbers | `MGET` reports no version, and one number can name two builds that do not match |
| A chain waits 60 ms between its lookups, and the 20 refreshes fail unless each interface ran a chain again | More load | Without the wait, flips interrupted 1 blocking Java chain in 20 refreshes; with it, 47 to 56 asynchronous ones |
| A patch scenario reads each server's count of saved bytes | Reading `saved_bytes` from the build | The fallback is a full download, which gives right answers too |
| The fixture is the disks and configuration of a stopped cluster, 249 KB | Building the release in CI | Each scenario has the same private addresses, so the state needs no rewriting |

**Confirming that the scenarios can fail.** With the version checks of `Snapshot` and of the gateway removed, `refuse-one-table-of-dataset` reported chains with two versions.
With the SHA-256 check of downloads removed, `damage-patch-bases` failed.

**A wrong scenario.** `restore-dataset-from-bucket` erased every server and then ran `coordinator restore` without `--force`. The refusal was the documented behaviour.
On `5d2ec79`, 100 of 101 scenarios passed. `damage-patches` failed before its faults, because it required a patch for all 8 partitions and one had changed its key alphabet.
It now damages four of the patches that exist, and requires a fifth.

**Review of changed tests.** A model that had written none of them read each change to a test since `1a36fec`.

| Weaker test | Outcome |
|---|---|
| `LoadSheddingTest` used a wait limit that the client never sends. In the queueing model, a burst of 100-key batches that fits in 0.6 of the timeout lost 23% of its calls, against none before | The client was fixed, and `OverloadTest` has such bursts |
| The same test admits the burst of a `1a36fec` client up to three quarters of its timeout, not all of it | Not restored |
| No test of a lagging server, a backlog on servers that answer pings, or the bounds on hedges | Restored |
| The hedge delay of large batches is tested in the model, after single lookups, and no longer on sockets | Not restored |
| `TailLatencyTest` came to accept 70% goodput and 1.5 requests per lookup for sparse clients with 100-key batches | Not restored; the goal is 90% and 1.1 |
| The simulation excused every uncovered flip after a rollback | Narrowed to the documented rule |
| No test of fixed pacing or of small latency samples | Restored |

**Last run.** Commit `1320242` passed all 101 scenarios, with 14.4 million answers. The 20 refreshes, run with one and with two groups, had 74,686 reads of both tables,
230 reruns after a flip, no mismatch and no error.

## Review of two changed scenarios

A model that had written neither change read both, and ran both scenarios.

| Scenario | Verdict | Action |
|---|---|---|
| `restore-dataset-from-bucket` | As strict. `--force` is in its first commit, `5d2ec79`, so the history has no earlier form. With every server erased, it is the documented command, and the checks on data follow it | It now also requires that the restore is refused without `--force` |
| `reuse-build-id` | Weaker since `eae16d3`. Accepting a refusal is right, but any failure without a version passed as one, a crash or a usage error included | It now requires exit code 1 and the message about a used id |

The product refuses both reuses, so that scenario no longer puts two builds with one id on a server.

## Quorums, rollback coverage, partial publishes and the canary

Each of these scenarios passes with its fix.

| Scenario | Result on `8320343` |
|---|---|
| `restart-gateway-on-stale-half` | Version 1 after version 2, 4,079 times |
| `restart-gateway-during-download-without-quorum` | No table is served within a minute |
| `lose-unacknowledged-rollback` | The gateway of zone a still fails after a minute |
| `roll-back-with-downloads` | `wait` exits with 0, and 671 lookups fail |
| `publish-one-table-of-older-generation` | The publish succeeds, and 116 chains mix two generations |
| `poll-removed-key-during-canary` | The push of a good build fails |

## After the rewrites of failover and pacing

Commit `e57dd80` passed all 118 scenarios at the first attempt, with the upgrades from `8320343`. It had 13,382,296 answers, and 85,477 errors in periods
that allow them. With 90 processes on 22 shared cores, it took 896 s. Commit `3cd121e` passed the five scenarios that run only when named.

**Review of changed tests.** A model that had written none of them read each change since `8320343` that removes or replaces a line of a test, up to `3cd121e`.
It left out the benchmarks. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `LookupLoopsTest` shrank its values from 500 KB to 50 KB | Weaker: it sent no large value over TLS or a fallback transport. Restored, on the connection for large values |
| `CacheWarmerTest` waits until the keys are cached, not only until warming ends | Weaker: it cannot notice an early end. Warming now ends once the disk carries the misses, so the old assertion no longer holds. `HitMirrorTest` now checks that measure |
| `PacingTest` allows 1 s instead of 20 ms to halve the rate, and has no recovery through a new baseline. `LinkPacingTest` is deleted | Weaker, and not restored, because both controllers are deleted. The other cases have counterparts |
| The simulation's gateway restart ignores routings from before a restore that reached no server | Accepted. The product refuses that restore without `--force`, and only a server that kept running while cut off still has a lease. It does narrow P2, as guarantees.md says |
| `OverloadTest` only bounds the connections when no server responds | As strict. The bound is the same, a new case must reach it exactly, and `usesEveryGroupBeforeItFailsALookup` is unchanged |
| `TailLatencyTest` | Stricter: several seeds, and no exemption for sparse clients with batches |
| `RetryBudgetTest` replaces `ExtraRequestBudgetTest` | Stricter: a burst of 13 instead of 90. The tokens reserved for retries are a deleted mechanism |
| `LoadSheddingTest` | Stricter: a burst may use its whole timeout. It expected no load signal only for protocol 1 |
| `LookupServerTest` fills the queue with 4,000 values of 50 KB instead of 200 of 1 MB | As strict. The bytes are the same, and it still requires overload errors |
| `ScenarioRunnerTest` replaces `BenchScriptsTest` | Stricter. A wrong answer still fails the command, and it adds a swap |
| `PlanCommandTest` | As strict. It passes the old defaults as options, and scales the patch case with the same assertions |
| `BucketCleanerTest` lost the purge without the right to list versions, and the simulation forces its random purges | As strict. That purge must now fail, and a forced purge is the old behaviour. The refusals have new tests |
| `BlobStoreContractTest`, `ColumnChecksTest` | As strict: the actual checksum instead of none, and a renamed key form |
| `LoopScalerTest`, the halved rate out of turn, the timeout in HELLO | Deleted with their mechanisms |

**Promises without a test.** These come from comparing the requirements, guarantees.md and the 0.3.0 changelog with the tests' names and text.

- Only benchmarks can show the latency limits, the transfer rate and the scale, or that flips and large values delay no other lookups.
- Nothing tests that a transfer leaves room for lookups on a slow link.
- No scenario has power loss, packet loss, clock drift or a suspended machine. The last two have unit tests.
- No test was found for shortening `swap.deadline` while longer leases last.
- Suspended bucket versioning is tested only against fakes.

Commit `3cd121e`, without wire protocol 1 and with one group per zone as the default, passed all 118 scenarios, with 14.1 million answers.
Commit `37a36cb` passed the same 118 scenarios, with 15.5 million answers.

## A stale read after `--wait`

`ColumnChecksTest` once read the previous version directly after `push --wait`. A client without a zone selected the lowest version that was still served. The leader retires that version and reports
`live` in one step, and servers learn of it a heartbeat later. Such a client now selects at least the lowest version that is active in any zone (20e635a1), which needs no wait.
`SwapScenarioTest.newClientReadsALiveVersionWithTheRoutingOfAnyServer` fails without that change.

A second path remained. The drain waited only for live servers, but a server that has just joined or returned has fresh routing before it counts as live. In the simulation, such a server
offered routing without the last flip, 1,019 ms old, when the swap was reported live (`swapIsPendingWhileAJoiningServerOffersFreshRoutingWithoutTheFlip`). The drain now also waits until such routing
is too old for a starting client, which is at most 3 s after the flip. `drop` did not wait for the servers at all, and now uses the same condition.

## Review of two changed tests

A reviewer who did not write them found both as strict as before. `FailedSwapTest` (f2d0c2fd) keeps its assertions, and requests 100 keys because a rollback caused by one key was the bug.
`TableBuilderTest` (6790c728) still compares every byte.

## The check of the final 0.3.0 code

A model that had written none of the code ran this check and did the reviews below. The verdicts are model-labelled.

Commit `3baf3cd` passed all 118 scenarios at the first attempt, with the upgrades from `8320343`. Its parent `44bee58` is the last change to the product.
The run had 14,407,767 answers, and 80,733 errors in periods that allow them. With 110 processes on 32 shared cores, it took 912 s.
The same commit passed the four file system scenarios and `upgrade-with-unmounted-disk`, also at the first attempt.
The largest cluster of any scenario has 36 servers, so the run says little about the pacing of handshakes in a large cluster.

**Review of the product changes since `f34a76c`.** It covered the drain and the drop, the client's connections, retries and routing sources, the server's handshake pool,
cache warming and the reply buffers. It left out the Spark input, `plan`, the console and the benchmark runner. It found no violation of P1 to P4, and these smaller defects, which are not fixed:

| Finding | Evidence |
|---|---|
| Each retry of a `drop` that waits for a server runs the drop again. It adds a warning and an audit record, and it would also drop a version that was published between two attempts | With one paused server, 3 of 3 drops succeeded in under 5 s, each with three audit records. A new client then did not find the table. The concurrent publish is from reading the code |
| No test reaches the propagation timeout of `drop` or its retry | The simulation tests the condition, and `AdminCommandsTest` has only healthy servers |
| The limit of four handshakes does not count reconnects. When four time out, four more start while those are retried, so only `ReconnectLimiter` bounds the total | From reading `Endpoint.isConnecting` |

**Review of `SharedSlowdownTest`.** The goal for a shared slowdown is at most 1.05 requests per lookup, under 2% of answers from other zones, and no failed lookup that the client of `1a36fec`
gets answered, except when nothing answers for 450 ms. The reviewer ran the tests' workload in the queueing model with seeds 1 to 3, and recorded each failure and the longest interval in which no client got an answer.
The program that recorded this is not in the repository.

| Pause | Clients | Longest interval without an answer | Failed lookups | Last failed lookup sent at | Requests per lookup in the first 2.5 s |
|---|---|---|---|---|---|
| 250 ms | 3 | 318 to 321 ms | 0 | | 1.01 |
| 250 ms | 600 | 335 to 337 ms | 0 | | 1.03 |
| 250 ms | 2,001 | 349 to 354 ms | 0 | | 1.11 |
| 300 ms | 2,001 | 424 to 427 ms | 18 to 24 | 1.1 s | 1.12 |
| 400 ms | 3 | 484 ms | 2,621 to 2,694 | 0.5 s | 0.94 |
| 400 ms | 600 | 527 to 529 ms | 824 to 865 | 0.7 s | 1.03 |
| 400 ms | 2,001 | 563 to 567 ms | 1,514 to 1,772, including 84 to 125 timeouts | 2.0 s | 1.13 |
| 400 ms, with `MAX_UNSHED_CALLS` = 0 | 2,001 | 563 to 567 ms | 1,600 to 1,925 | 2.9 s | 1.12 |

| Test | Verdict |
|---|---|
| `drainsTheQueueOfTheLinkUnderContinuousLoad`, with 250 ms instead of 400 ms | The first form was wrong, because nothing answers for over 450 ms after a 400 ms pause. The assertions are unchanged. But 250 ms does not test the goal's boundary: at 300 ms, 2,001 clients lose lookups although answers stop for under 450 ms. That meets the goal only if the 450 ms are counted for one client's replicas |
| `drainsTheQueueOfTheLinkAfterAPauseThatFailsLookups`, with 2.5 s instead of 1.5 s | Weaker than its first form, and than the goal for a shared slowdown. The period was extended after a failure to fit the result, and answers resume at 0.6 s. It accepts 3,749 failures of any kind, checks no traffic in that period, and has no comparison with `1a36fec`. It is stricter than the goal for a dip in capacity, which allows failures for 10 s, and it does detect the defect that `MAX_UNSHED_CALLS` fixes |

So the goal for a shared slowdown is not shown for 2,001 clients after a pause of 300 ms or more. The 250 ms test also meets the limit of 1.05 requests per lookup only as a mean over 20 s.

**Review of the fixes to disks, upgrades, alerts, the console and pipelines.** Each reported defect has a fix, or a statement in the manual where it asked for one. These parts have no test, or only part of one:

- The reserve of free space is tested as the space that a server reports, and eviction only on simulated disks. No test evicts on a real disk and measures what stays free.
- The scenarios with real frozen, shut down and hung file systems, and the upgrades with a running 0.2.0, are not part of CI. CI has `SeveralDisksTest` and the upgrade fixtures.
- The Helm chart is rendered and its commands run as local processes. It has not run on Kubernetes.
- `refresh.sh` is tested with a retry after a successful run. No test has a run that fails after it has staged its builds.
- The console's test checks that two zones' lines differ, and their colours in one table. It does not compare the colours of two tables.
- The permissions for SSE-KMS, and the object stores that cannot work, are documented but were not run against those services.

## After clients began to keep silent connections

A model that had written none of the code ran this check. The verdicts are model-labelled.

Commit `31100f9e` passed all 118 scenarios at the first attempt, with the upgrades from `8320343`. The run had 12,705,945 answers, and 67,776 errors in periods
that allow them. With 110 processes on 32 shared cores, it took 734 s.

**Silent connections.** One Java client with epoll sent about 460 lookups per second to three servers, one per zone. Each case ran once without TLS and once with it, and no answer was wrong.
The programs of this section are not in the repository.

| Fault | Result |
|---|---|
| All servers paused for 15 s | The lookups of the first 0.46 s timed out, and later ones failed at once. None failed after the pause, and the TCP connections were the same |
| All lookup packets dropped for 30 s | The last lookup failed 0.01 s after the healing, and 0.2 s with TLS |
| A pause of 8 s, then 30 s of dropped packets | The last lookup failed 0.7 s after the healing |
| One server paused for 10 s, killed and restarted | No lookup failed. The client used it again as soon as `local restart` returned, and about 4 s later with TLS |

**A regression in failing fast (P4).** `ReplicaSelector.lastLatencyNanos` has no upper bound, does not expire, and includes answers to lookups that have timed out.
To show it, pause all servers during one lookup, resume them, send nothing for 5 s, and then pause them again under load. The table gives the time into the second pause
until every lookup failed within 100 ms. Earlier lookups waited up to their timeout of 1 s, and after a slow answer most ended with `OverloadedException`.

| First pause | Without TLS | With TLS | With the `ReplicaSelector` of `9983b066`, without TLS |
|---|---|---|---|
| Resumed at once | 0.9 s | 0.9 s | 0.45 s |
| 0.8 s | 2.0 s | 1.6 s | 0.8 s |
| 3 s | 5.4 s | 5.8 s | 0.8 s |

**Findings from reading the changes since `9983b066`.**

- No unit test runs `SocketConnection.isHostReachable` directly. `HandshakeBacklogTest` uses the model's implementation.
- The connection for large values closes after 5 s of silence, although lookups.md names no such exception.
- A background connection now waits 20 times the last handshake's duration, up to 100 s. client.md still says two servers per second, and lookups.md a fixed rate.
- `HandshakePool` keeps the tasks of closed channels until their turn, so the limit of 4,096 unauthenticated channels no longer bounds its queue.

| Test | Verdict |
|---|---|
| `HandshakePoolTest` | Accepted. The priority order is deleted with its mechanism. The test asserts arrival order, and still that closed channels are skipped |
| `HandshakeBacklogTest` | Accepted. It requires exactly one handshake per server, but only in the model, so it does not run the server's queue |
| `failsLookupsOnlyWhenNothingHasAnsweredFor450Millis` | Weaker than the goal, unless the 450 ms are counted for each client. After a 300 ms pause, 2,001 clients still lose 18 to 24 lookups with seeds 1 to 3, although the longest interval without a reply to any client is 428 ms. After 400 ms they lose 1,410 to 1,671, of which 969 to 1,116 fail within 450 ms of a reply to some client. The test counts none of these. It has no bound on excused failures and no comparison with `1a36fec`. It meets 1.05 requests per lookup as a mean over 20 s; the first 2.5 s have 1.11 to 1.13 |

82dae057 bounds the limit of silence and the queue of handshake tasks. Its author repeated `bin/promise-check` on it, and all 118 scenarios passed.
