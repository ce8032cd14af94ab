# Where the time goes: the main job at full size

The main job is a swap of 2 billion keys while 2,000 clients send 500,000 lookups/s. Each section is one run of it.

## e95a4f1a (0.4.0)

**The main job fails at full size.** No answer was wrong, but 0.27% of the lookups failed during a swap on 300 servers, and 58% failed on 1,020.
Each row is one run on shared virtual machines. Their network is a tunnel that uses their own cores, and their speeds differ by up to a factor of two.

### The reference set-up
123 four-core machines: 3 coordinators, 15 for the bucket, 60 with five server processes each, and 45 with 44 or 45 clients each. Twenty of the last also build.
It has 2 billion keys in 20 tables, TLS, 2,000 clients and 500,000 Zipf lookups/s, and every value changes. A server has 0.8 of a core, so these are very small nodes.
```
run-scenario prepare thirty-servers RUN hosts=... changed_percent=100 generations=2 servers_per_host=5 \
  'server_java_options=-Xmx1g -XX:ActiveProcessorCount=2' node_settings=lookup.threads=1 cache_size=64MiB clients=2000 \
  load_processes=2 load_heap=3g warm_up=45 client_settings=bootstrap_timeout=240s status_interval_millis=2000
measure first echo_steps=wait:20 'steps=wait:40 swap wait:20 kill:20 pause:20 wait:10' 'faulty_servers=server-a-[0-4]'
measure zone echo_steps= 'steps=wait:40 kill:40 wait:40' 'faulty_servers=server-a-.*'
```
Building and loading took 170 s, and each measurement 4 to 7 minutes.
The 1,020-server run had `servers_per_host=17 keys=400000000 partitions=340 load_processes=3`, a 384 MB heap and a 16 MiB cache: under a quarter of a core each.

**The runner printed no summary.** The first host waited for the load hosts' 2 MB result records until it was stopped ([the cause](bugs/runner-waits-for-large-result.md)). The figures come from the load hosts' histories.

### Lookups
Latencies are in ms. "Typical" is the median of the 45 client machines over the period, because the worst zone is decided by one machine with 45% steal time.
The limit is an open-loop echo of 96-byte messages, written in C, on the same machines, with 1,980 clients, no encryption and no disk.

| Load | Typical p50 / p90 / p99 | Worst zone and 10 s, p99 | Failed | Cross-zone | Packets per lookup |
|---|---|---|---|---|---|
| **Limit:** UDP echo, 300 servers, two runs | 1.7-1.8 / 3.9-5.1 / 10-16 | | 0 | | 2.0 |
| TCP echo, 300 servers, two runs | 2.2-2.4 / 5.6-6.7 / 15-33 | | 319; 0 | | 3.0 |
| UDP; TCP echo, 1,020 servers | 1.9 / 4.4 / 11; 2.4 / 5.9 / 16 | | 0; 0 | | 2.0; 3.0 |
| UDP; TCP echo, 1,020 servers, 2 million/s | 4.9 / 9.1 / 25; **60 / 3,030 / failures** | | 0.14%; **8%** | | 2.0; 2.4 |
| Flipstore, only 45 clients | 2.6 / 5.7 / 10 | 21 | 0 | 4% | 2.2 |
| Steady, two runs | 2.8-4.2 / 7-11 / 15-23 | 695; 181 | 3,071; 143 | 4% | 3.1 |
| First 50 s, new servers and clients | 16 / 1,220 / failures | failures | **1.9 million (12%)** | 9% | 3.0 |
| First 50 s, new clients only | 5.4 / 17 / 43 | failures | 40,789 | 3% | |
| **Swap** | 9.1 / 43 / **268** | **failures** | **177,113 (0.27%)** | 19% | 4.2 |
| One server machine's processes killed and restarted | 5.4 / 21 / 91 | failures | 24,972 | 5% | |
| One zone killed and restarted, 40 s | 18 / 1,070 / failures | failures in **all three** zones | **2.1 million (11%)** | 28% | 3.0 |
| 1,020 servers: steady; swap | failures | failures | **38%; 65%**, with no recovery in 4 minutes | 11% | 4.4; 5.1 |

### The swap: 126 s, against a limit of 47
The limit is 306 GB at the 6.5 GB/s that the bucket reached. The same bytes took 52 s with no lookups. The deadline allowed 1,800 s, so the swap's fault is its tail and not its length.

| Phase, in seconds from the publish | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Checks (20 tables) | 4 | 4 | 4 | 0 |
| Download (300 servers, 1.0 GB each) | 60 | 80 | 120 | 40 |
| Live (20 tables) | 88 | 110 | 126 | 16 |

The canary phase took 4 to 6 s for the last tables, and **35 to 39 s** for those that flipped while the machines were saturated.

| Share of the 240 server cores | Steady | Swap, up to the 90% |
|---|---|---|
| Lookup loops | 19% | 15% |
| JIT compilers | 2% | **11%** |
| Transfers, warming, canary, heartbeats, TLS handshakes, GC and the rest of the JVM | 3% | **21%** |
| Sending and receiving outside the JVM, mostly the tunnel | 32% | 33% |
| Withheld by the hypervisor | 6% | 13% |
| Waiting for a disk | 0% | 0% |
| Idle | 39% | **6%** |

Disk reads averaged 0.13 ms and then 0.30 ms. The bucket's machines were 32% busy, and the coordinators' 17%. Client machines went from 55% to 64%.

**Why the last were last.** Of the last 20 servers, 19 were on four machines. Those had 2 to 4% idle time, and the usual steal time. Six of the 20 had downloaded 12 to 29% more than the usual
share, probably for stragglers. The bucket was nearly idle from second 80, so they were waiting for their own cores or their own pacer.

### What this says
1. **The swap is limited by CPU, and the pacer watches only the disk.** Servers ran out of idle time, lookups became late, a fifth of them crossed zones, and that opened more connections.
2. **The canary and its neighbours cost a tenth of the fleet.** Late in the swap, `canary-sampler`, the common pool and the HTTP threads used 23 cores. Server machines gained 110,000 sockets that no client accounts for, probably the canary's.
3. **Connections turn a fault into an outage.** After the zone was killed, clients made 50,000 connection attempts a second. Handshakes took 15 server cores, and recompilation took 21 client cores. On 1,020 servers, clients held 2 million connections.
4. **Cold JVMs cannot carry the peak.** In the worst 20 s of the start, compilers used 45 server cores and 22 client cores, and handshakes 31. Idle servers use 0.02 cores each, which is 6 cores at 300.

**What it does not say.** Larger machines would hide much of this, and the harness adds to it: five pacers share each machine, and 22 clients share each JVM's I/O threads.
A server moved only 8 to 28 MB/s, which is less than the design target of 39, and a machine five times that. The zone's 40 s include its cold restart, although 82% of the failures came before it.
The echoes are unencrypted, and UDP's large lead at 2 million/s is one run. So datagrams are a well-founded guess, and TCP with the other fixes is their rival.

### One quiet machine
`run-scenario faults-sparse tls=true client_settings=bootstrap_timeout=120s generations=2 warm_up=25 'steps=wait:20 swap kill:10'`, on 32 idle cores: nine servers, 2,001 clients and 135,000 lookups/s.

| Worst window's p99, three alternating runs | Echo | Steady | Swap | Server killed | Failed |
|---|---|---|---|---|---|
| e95a4f1a | 2.8, 2.6, 1.8 | 5.3, 4.6, 26 | **414, 483, failures** | 249, 216, 173 | 29, 248, 10,537 |
| 92bf9f96 | 2.1, 2.0, 2.5 | 121, 4.9, 5.3 | 618, 705, 373 | 189, 197, 203 | 13,139, 1,895, 20 |

The generator's cores and the delay line were saturated in every swap. Each load JVM holds 667 clients, and each of those decodes every routing update. In a lighter run, a JVM with one
client had a swap p99 of 4 to 5 ms beside such JVMs' 18 to 23. So a result needs one-client JVMs beside the packed ones.
