# One scenario runner

## Problem

Sixteen scripts measured overlapping things, each with its own cluster set-up, generator heap and windows. Three errors of the harness had
been read as results: a generator whose heap grew under load, a delay line that was saturated at 43,000 to 50,000 packets/s, and timeouts
that were counted one second after they were sent, and so often in the window after the fault. No script could run an old client as a control.

## Decisions

4ee734a adds `run-scenario`. Its parent holds the scripts that it replaces. The alternatives below were rejected by reasoning, not built.

- **One code path.** A run on one machine is a run on several with one host. Nodes start through `init` and their own commands, which all
  releases share. `local start` cannot give a server its own cores or disk without a restart.
- **Old clients by class path.** The release's client jars precede the generator's, and the generator uses only the oldest public API.
  Each release's own `bench load` would have compared generators as well as clients.
- **Untyped status.** The runner reads `/v1/status` as plain JSON, and builds and publishes with the release's own commands.
- **Hosts share times and results through the bucket.** With fixed durations, an earlier fleet run's load ended before the last two flips.
  Now the publisher records when a swap ended, and it merges all histories itself. The cost is that faults must spare the blob hosts.
- **Failures count by send time, and answers by completion time.** Goodput under overload is a rate of completions.
- **Set-up is unpaced, and variants share it.** Servers restart if their settings differ from those of the set-up.
- **The delay line has four queues** and reports its CPU time and drops. Its new capacity has not been measured.

## First runs

These are single runs that check the runner, not comparisons. Latencies are the worst window's p99, in ms.

| Run | Set-up | Echo | Steady | Other |
|---|---|---|---|---|
| `swap keys=130000000 warm_up=12` with b06cec4, on an idle 32-core machine | 54 s | 0.32 | 2.62 | 3.22 in a swap of 47 s, of which the download took 42.3 at 157 MB/s |
| `sparse-clients tls=true` on 16 machines, with the servers of 8320343 and the client of 1a36fec | 39 s | 68 | 46 | No failed lookup in 3.6 million, with a zone killed |

The first swap was shorter than the intended minute, so the scenario now has 200 million keys. In the second run, steal time reached 49% of a
host in one window, and no flag said so. Steal time is now a bottleneck flag, and the summary names the hosts with the most.
