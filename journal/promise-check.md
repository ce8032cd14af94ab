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
was removed. Repeating the scenario then showed that the code before it also failed, in 2 of 5 runs: the earlier passes were chance. client.md has the fix of the first cause, and a reverted fix of the second.
A scenario whose slowest lookup comes near the timeout needs several runs.

Further models added scenarios for an upgrade from `08d6259`, mixed releases, large batches and pipelines, and outages of 72 and 180 servers.

Commit `95c4458`: all 22 scenarios pass, with 12 million answers, and `overload` passes 13 times of 13. After a total outage of 180 servers,
the last lookup failed 9.4 s after their restart began. This harness has no network partitions, power loss, TLS or restore.
That commit was reverted afterwards.

**Last run.** Commit `fba96e2`, whose code equals the present one: 12 of the 13 original scenarios pass. **`overload` failed** with 134 timeouts, and in 2 of 6 runs in all.
