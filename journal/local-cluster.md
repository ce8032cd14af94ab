# Start-up cost: 1,000 local servers and short commands

**Problem.** With production JVM options an idle server had 240 MiB resident and had used 7 s of CPU when it became ready,
so 1,000 would not fit in 120 GB. And on two cores a ten-row `push --wait` took over 5 s, most of it class loading.

## Memory of one server

One run each, on a busy 32-core machine. Private memory is `Anonymous` in `/proc/PID/smaps_rollup`.

| Options, cumulative | Private memory | CPU until ready |
|---|---|---|
| Serial collector, C1 only, 48 MiB heap, one malloc arena, 1 MiB cache, no warm-up | 85 MiB | 2.4 s |
| A class archive of the server's 6,000 classes | 75 MiB | 1.3 s |
| `-XX:ArchiveRelocationMode=0` | 55 MiB | 1.4 s |

The wrong guess was that the archive alone would share the classes. The JVM relocates it to a random address, which makes
most of its pages private. Fixing the address weakens address randomization, so only large local clusters do it.

The next limit is threads: 23 per idle server, against a default `kernel.pid_max` of 32,768. A server's first download added 7.
The guess was the download threads, but five belonged to the AWS SDK's timer pool, which is now one shared thread. docs/cli.md has the results for whole clusters.

## Start-up of commands

| One run each, busy machine | `get` | `build` of one row |
|---|---|---|
| The JDK's own archive | 1.37 s | 3.12 s |
| One archive for all commands and nodes (chosen) | 0.76 s | 1.33 s |
| The same, with picocli's old-format classes included | 0.78 s | 1.47 s |
| The same, with `-XX:+AOTClassLinking` | 0.72 s | 1.30 s |

The last two are within the noise, and linking ties the archive to more JVM options. On a quiet 32-core machine, alternating
three times against 12 servers, the archive took a ten-row `push --wait` from 3.85-4.21 s to 3.08-3.19 s, and `get` from
0.89-0.94 s to 0.57-0.62 s.

## Who creates the archive

Dumping it takes 6 to 12 s of CPU, and its class list must come from running nodes.

| Option | Verdict |
|---|---|
| `-XX:+AutoCreateSharedArchive` | Not tried: it dumps at exit, which delays each command's first run and never happens for a killed node |
| In the Maven build | Not tried: every build would have to start a cluster |
| A committed class list | Not tried: 15,000 generated lines that go stale |
| The first `local start`, in the background | Chosen when cores are plentiful |
| The first `local start`, before the remaining nodes | Chosen when they are scarce |

On two cores the background dump competed with the first commands: `local start` took 30 s and the next three pushes
7.4, 5.9 and 5.5 s, against 20 s and 3.0 to 3.6 s once the archive existed.

## 1,000 servers with clients

docs/scale-one-machine.md has the figures. The first attempt, 999 servers with 2,028 clients, saturated the machine: the run queue
stayed near or above 100 on 32 cores, so its flip and failover times mostly measure scheduling delay. The two dimensions were
then run separately, and each met the control plane's goals. That does not show that both together would on real machines.

Observed and not resolved:

- Under overload, client processes ran out of descriptors although each had about 2,500 to spare. The likely cause is failover
  connections to other zones.
- One node exited in the first attempt, and its log was not kept. The minimum server heap went from 48 to 64 MiB on the guess
  that it ran out. The run was not repeated at that size.
- With 999 servers downloading from one blob service, the leader marked hundreds of them as stragglers, and lookups took seconds
  during swaps while the cores were not saturated on average. All servers share one disk; that cause was not isolated.
- The leader logged three "zone is unreachable" warnings in each run with 999 servers, none within 15 s of a failover. With 150
  servers the same warning appeared once while servers first joined.
- The run with 150 servers ended before the full restart because `jcmd` could not attach to a client process. The script now
  continues without the heap figure.
