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
The guess was the download threads, but five belonged to the AWS SDK's timer pool, which is now one shared thread. docs/cli.md at `d723740` has the results for whole clusters.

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

docs/scale-one-machine.md at `d723740` has the figures. The first attempt, 999 servers with 2,028 clients, saturated the machine: the run queue
stayed near or above 100 on 32 cores, so its flip and failover times mostly measure scheduling delay. The two dimensions were
then run separately, and each met the control plane's goals. That does not show that both together would on real machines.

That attempt had flips of 13 to 16 s, a failover of 14 s and 2.5% errors, and one node exited with 48 MiB of heap. None has with 64.

### Where the cores go

CPU time per thread, sampled from every fifth server, and async-profiler on six servers of a smaller cluster:

| Cost with 999 servers | Cores | Change |
|---|---|---|
| Lookups, 20,000/s at about 0.5 ms each, and accepting connections | 10 to 15 | None. The profile is flat: each wake-up finds cold caches. Rereading one small file costs 0.4 ms |
| Pings, 60,000/s | Not run by itself | `client.ping_interval` |
| Heartbeats | 2.5 | None |
| The servers' C1 compilers, during the first minutes | 1.3 to 5 | None |
| The load processes' C2 compilers | 3.7 | C1 only |
| Idle timers of the JVM and its HTTP server | About 0.8, extrapolated from 102 servers | Longer intervals in large clusters |

### Three observations that misled

- **"Lookups take seconds while the cores are not saturated."** They are saturated. An event loop that waits in io_uring counts
  as waiting for I/O, and the mean over a swap includes 15 idle seconds before its publish. While all servers download, the run
  queue exceeds 1,000. A server's first download also loads about 1,000 classes. Starved downloads time out, and are the stragglers.
- **The routing file's fsync** was my suspect for that, and is not the cause: the delay starts with the downloads, before any flip.
  A flip did make every server encode and sync a snapshot before it told its clients, so commit `c7bf866` stored flips later. That gain
  was not measured by itself, and commit `823d4a2` reverted it: a review found that a lease override would then serve a retired
  version, and that pre-flip coordinator disks would pass the start gate. The simulation stores every revision, so it could not show this.
- **Three "zone is unreachable" warnings per run** came from the script. Ending 1,000 processes takes more than the server
  timeout, and the coordinators outlived their servers. With the coordinators killed first there was none.

The script also reported "the last failed lookup" 15 s after the full restart, whether or not lookups still failed. The 102 s once
given for 150 clients was that artifact. It now waits for recovery.

### Recovery after a full restart

On commit `c7bf866`, 2,028 clients had not recovered 50 s after all servers served. Each retried every server about once a second, which is up to
900,000 attempts a second in all.

| Option | Outcome |
|---|---|
| A fixed limit on attempts, or a backoff that grows with the number of dead servers | Not built: it delays recovery on real machines by 15 to 20 s |
| A limit on concurrent handshakes | Not built: servers that drop packets hold their slots for 5 s, so finding the live ones would take minutes |
| **A token bucket to which each successful handshake adds 4** | Chosen. It costs 20 attempts a second while all fail, and grows exponentially if over a quarter succeed. If only a few of 333 return, and the routing does not announce them, finding them takes up to 17 s |

Wrong guess: that the retries were the whole cause. With the bucket alone, lookups still failed 300 s after all servers served. The script had two faults:

- The load processes competed with 999 servers for the cores, and sent up to 9 s late. They now have their own cores.
  That also took the flip's p99 from 12-13 s to 2.4-2.7, and the restart from 105 to 222 s.
- 52 clients shared one process's 20,000 descriptors, sized for their own zone. In the outage they connected to other zones too, and then had none left
  to return with. This also logged 247,000 warnings about the token file, which are now limited.

With both changed, failures ended 91 s after all servers served. The bucket's gain was not measured by itself, since the old client did not run
under the corrected script.

## Start-up cost in release 0.1.0

Measured with `flipstore local start --servers-per-zone N` on 32 AMD EPYC cores, with one small table:

| Servers | Time until ready | Memory used on the machine | Threads on the machine |
|---|---|---|---|
| 12 | 7 s | | |
| 150 | 14 and 17 s | 11 GiB | 4,200 |
| 999 | 121 s | 63 GiB | 23,700 |
