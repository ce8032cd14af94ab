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

**Last run.** Commit `650ff97`: all 13 scenarios pass, with 1,611,481 answers and 287 faults. With no usable replica, errors took 3.0 to 4.8 ms at p99.
