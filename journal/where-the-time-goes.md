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

## ce00b333: datagrams, group health, the bounded canary, the routing view and the new pacer

**2,767 of 165 million lookups failed (0.0017%), and none was wrong.** The same commit with `client.transport=tcp`, on the same machines, failed 3.9 million.
The set-up is the scenario `full-size` with `generations=3` and 18 bucket machines. Each transport had one run, datagrams first, and each began with new server and client JVMs.
These machines were worse than those above: the hypervisor withheld 17 to 25% of their time, against 6%, and the echo's p99 was 48 ms, against 10 to 16. So compare within this section.
The UDP echo is the limit: it has the same clients and rate, and no encryption, disk or hedge. It lasted 15 s, in which steal time was at its highest.

### Lookups as datagrams
Latencies are in ms.

| Period | Typical p50 / p90 / p99 | Worst host's p99 | Worst zone and window, p99 | One-client JVMs, typical | Failed | Wrong | Cross-zone | Requests per lookup | Packets per lookup | Connections per client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| echo, 15 s | 5.12 / 19.2 / 48.4 | 244 | 116 | 5.28 / 19.5 / 50.2 | 0 | 0 |  |  | 2.00 |  |
| start, 40 s | 5.79 / 17.2 / 38.4 | 1130 | 471 | 6.40 / 17.7 / 42.0 | 1784 (0.0118%) | 0 | 13.5% | 1.048 | 2.14 | 3.0 |
| steady, 40 s | 4.13 / 13.2 / 30.0 | 532 | 194 | 4.26 / 13.1 / 29.6 | 96 (0.0005%) | 0 | 12.5% | 1.054 | 2.13 | 3.0 |
| swap, 170 s | 6.40 / 19.6 / 44.8 | 516 | 274 | 6.46 / 18.9 / 42.0 | 580 (0.0007%) | 0 | 16.7% | 1.064 | 2.16 | 2.9 |
| host-killed, 20 s | 7.10 / 20.4 / 75.3 | 725 | 281 | 7.23 / 18.9 / 56.6 | 79 (0.0008%) | 0 | 11.9% | 1.041 | 2.12 | 2.9 |
| host-paused, 20 s | 5.86 / 15.2 / 33.8 | 311 | 141 | 5.86 / 14.6 / 34.0 | 0 | 0 | 13.6% | 1.056 | 2.13 | 2.9 |
| zone-killed, 40 s | 6.91 / 20.1 / 63.5 | 684 | 375 | 6.82 / 18.6 / 59.4 | 228 (0.0011%) | 0 | 40.9% | 1.132 | 2.25 | 2.7 |
| recovery, 10 s | 6.18 / 16.1 / 37.1 | 213 | 100 | 6.11 / 16.2 / 39.2 | 0 | 0 | 18.9% | 1.079 | 2.20 | 3.1 |

### Lookups over TCP
| Period | Typical p50 / p90 / p99 | Worst host's p99 | Worst zone and window, p99 | One-client JVMs, typical | Failed | Wrong | Cross-zone | Requests per lookup | Packets per lookup | Connections per client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start, 40 s | 18.9 / 399 / inf | inf | inf | 11.7 / 42.0 / 138 | 1582315 (10.4495%) | 0 | 6.9% | 1.018 | 3.20 | 176.7 |
| steady, 40 s | 6.69 / 20.9 / 49.7 | inf | inf | 6.69 / 19.8 / 46.8 | 127595 (0.6378%) | 0 | 11.3% | 1.036 | 3.30 | 244.6 |
| swap, 150 s | 15.7 / 102 / 1090 | inf | inf | 14.7 / 68.6 / 436 | 1839940 (2.4531%) | 0 | 21.7% | 1.048 | 3.78 | 293.0 |
| host-killed, 20 s | 9.54 / 47.4 / 187 | inf | inf | 7.87 / 25.5 / 75.8 | 24814 (0.2481%) | 0 | 10.0% | 1.029 | 3.37 | 295.0 |
| host-paused, 20 s | 8.16 / 25.5 / 61.4 | inf | inf | 7.87 / 22.8 / 56.1 | 39122 (0.3914%) | 0 | 10.2% | 1.036 | 3.34 | 295.1 |
| zone-killed, 40 s | 15.0 / 70.1 / 422 | inf | inf | 12.5 / 41.5 / 153 | 180611 (0.9047%) | 0 | 42.5% | 1.040 | 3.59 | 201.6 |
| recovery, 10 s | 20.4 / 67.1 / 191 | inf | inf | 15.7 / 54.0 / 174 | 80320 (1.5996%) | 0 | 41.2% | 1.060 | 3.70 | 211.7 |

### The swap: 161 s, against a limit of 47
The limit is as above: 304 GB at the 6.5 GB/s that such a bucket reached. The pacer now trades length for latency, and the deadline allowed 1,800 s.

| Seconds | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| From the publish until downloaded (300 servers) | 69 | 105 | 155 | 50 |
| From the publish until live (20 tables) | 89 | 142 | 161 | 19 |
| In the phase checks (20 tables) | 8 | 8 | 8 | 0 |
| In the phase admission (20 tables) | 2 | 4 | 4 | 0 |
| In the phase download (20 tables) | 74 | 125 | 142 | 18 |
| In the phase canary (20 tables) | 3 | 3 | 3 | 0 |
| In the phase flip (20 tables) | 1 | 1 | 2 | 1 |
| In the phase drain (20 tables) | 1 | 1 | 2 | 1 |

| % of the cores of 60 hosts: server | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server loops | 7.3 | 17.7 | 18.6 | 17.1 | 17.9 | 18.1 | 18.6 | 19.1 | 16.6 |
| JIT | 1.1 | 13.3 | 1.0 | 5.4 | 5.4 | 1.3 | 10.2 | 11.7 | 7.2 |
| GC | 1.6 | 1.1 | 0.9 | 1.0 | 1.0 | 0.8 | 1.3 | 1.3 | 1.0 |
| Transfers | 0.1 | 0.1 | 0.1 | 4.5 | 0.7 | 0.1 | 0.7 | 0.3 | 7.0 |
| Warming | 0.4 | 0.3 | 0.3 | 1.4 | 0.3 | 0.3 | 0.3 | 0.4 | 1.6 |
| Canary | 0.2 | 0.1 | 0.1 | 0.8 | 0.1 | 0.1 | 0.1 | 0.2 | 0.8 |
| Rest of JVM | 1.5 | 2.5 | 2.2 | 3.6 | 3.2 | 2.6 | 8.3 | 3.8 | 3.9 |
| Outside the JVMs | 18.9 | 16.2 | 20.3 | 21.8 | 19.8 | 19.4 | 18.8 | 19.4 | 23.3 |
| Steal | 25.2 | 17.0 | 18.3 | 17.2 | 17.3 | 20.9 | 13.7 | 16.7 | 15.9 |
| Idle | 42.5 | 30.5 | 37.7 | 25.6 | 33.4 | 35.8 | 27.1 | 26.3 | 21.1 |
| TCP connects/s | 0 | 17 | 0 | 77 | 9 | 1 | 24 | 3 | 124 |
| TCP accepts/s | 0 | 250 | 162 | 265 | 139 | 219 | 823 | 345 | 297 |
| UDP buffer drops/s | 0 | 0 | 0 | 3 | 0 | 0 | 0 | 0 | 4 |

| % of the cores of 45 hosts: load | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client | 12.4 | 24.5 | 26.3 | 27.0 | 26.9 | 26.6 | 29.3 | 28.3 | 27.3 |
| Generator | 6.9 | 5.1 | 5.6 | 5.4 | 5.1 | 5.3 | 4.9 | 5.2 | 5.3 |
| JIT | 1.7 | 17.1 | 2.2 | 2.4 | 5.1 | 2.7 | 5.7 | 1.9 | 3.2 |
| Outside the JVMs | 19.1 | 18.7 | 21.7 | 21.3 | 20.2 | 20.2 | 21.8 | 21.8 | 21.8 |
| Steal | 23.4 | 13.8 | 16.8 | 18.0 | 19.9 | 20.2 | 16.7 | 17.6 | 16.6 |
| Idle | 35.1 | 18.2 | 26.2 | 24.4 | 21.4 | 24.0 | 20.1 | 24.1 | 24.2 |
| TCP connects/s | 0 | 250 | 162 | 263 | 169 | 218 | 3132 | 346 | 294 |

**Why the last were last.** They had the usual 1.0 GB. Four of the last six were on machines with 10 to 19% steal time and 17 to 21% idle time, and two on a machine with 35% idle time.
The bucket was 60% idle. So they waited for their own pacers, which follow each server's lookup delay. This commit does not yet move a swap's last downloads (c363372a).

### What this says
1. **Connections were the outage.** With TCP, a zone's loss still caused 29,000 connection attempts a second, and the swap took idle time down to 6%. Datagrams need 2.1 packets per lookup where TCP needs 3.3 to 3.8.
2. **The remaining failures follow the slowest client machines.** Nearly all were timeouts in the zone of the worst machine, whose p99 was 500 to 1,100 ms. On that machine the echo was not the worst, so the client's CPU time, 95 us per lookup against the echo's 45, decides.
3. **The swap raised the typical p99 by half** (30 to 45 ms; the goal is a quarter). Compilers took as much as the transfers, 7% of the cores each.
4. **12% of the lookups crossed zones without a fault** (the goal is 1%). Counters in five load JVMs split that: 7% followed the servers' load signal, 5% avoided ejected servers, and 2% were hedges that won.
   Group health caused none. f552eef3 keeps a pause from raising the load signal, and the run below has 7.5% in its calm periods.
5. **A cold start still costs 13% of the server cores and 17% of the client cores** in compilers.

A profile of one client JVM: 43% in system calls (half of that in being descheduled and woken), 9% in AES-GCM, 5% in choosing the replica, 3% in maintenance, and no other item above 3%.

### 1,020 servers at a quarter of a core each (ae80c212)
The scenario `full-size-1020-servers` on the same machines, one run. **0.75% of the lookups failed, against 58% on 0.4.0**, all of them before the end of the swap. None failed in the three faults that followed, the loss of a zone included.

| Period | Typical p50 / p90 / p99 | Worst host's p99 | Worst zone and window, p99 | One-client JVMs, typical | Failed | Wrong | Cross-zone | Requests per lookup | Packets per lookup | Connections per client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| echo, 15 s | 6.37 / 38.4 / 252 | inf | inf | 6.46 / 38.9 / 238 | 221849 (2.9563%) | 0 |  |  | 2.02 |  |
| start, 40 s | 65.5 / 259 / 840 | inf | inf | 37.1 / 132 / 537 | 425093 (2.8143%) | 0 | 23.7% | 1.161 | 2.35 | 3.1 |
| steady, 40 s | 13.5 / 55.6 / 449 | inf | inf | 12.3 / 44.8 / 440 | 242985 (1.2106%) | 0 | 14.9% | 1.121 | 2.27 | 3.7 |
| swap, 130 s | 15.0 / 54.5 / 463 | inf | inf | 13.8 / 47.1 / 453 | 418687 (0.6441%) | 0 | 15.1% | 1.117 | 2.26 | 4.4 |
| host-killed, 20 s | 7.42 / 21.9 / 54.3 | 210 | 88.1 | 7.55 / 22.0 / 52.0 | 0 | 0 | 7.6% | 1.073 | 2.19 | 3.8 |
| host-paused, 20 s | 6.56 / 18.8 / 44.8 | 191 | 88.6 | 6.66 / 18.4 / 44.8 | 0 | 0 | 7.5% | 1.094 | 2.24 | 3.9 |
| zone-killed, 40 s | 8.58 / 26.2 / 67.1 | 252 | 169 | 8.26 / 25.3 / 62.0 | 0 | 0 | 41.0% | 1.179 | 2.35 | 3.2 |
| recovery, 10 s | 5.89 / 16.6 / 40.2 | 172 | 86.0 | 5.89 / 16.6 / 41.5 | 0 | 0 | 39.7% | 1.158 | 2.28 | 3.3 |

| Seconds | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| From the publish until downloaded (1020 servers) | 50 | 115 | 124 | 9 |
| From the publish until live (20 tables) | 93 | 100 | 116 | 16 |
| In the phase checks (20 tables) | 11 | 11 | 11 | 0 |
| In the phase admission (20 tables) | 2 | 2 | 2 | 0 |
| In the phase download (20 tables) | 67 | 76 | 91 | 15 |
| In the phase canary (20 tables) | 4 | 5 | 5 | 0 |
| In the phase flip (20 tables) | 4 | 5 | 5 | 0 |
| In the phase drain (20 tables) | 7 | 7 | 9 | 2 |

| % of the cores of 60 hosts: server | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server loops | 7.6 | 31.8 | 28.9 | 22.0 | 23.7 | 24.5 | 19.2 | 23.9 | 21.7 |
| JIT | 15.6 | 24.6 | 23.0 | 18.1 | 19.4 | 14.6 | 17.2 | 13.4 | 17.4 |
| GC | 2.9 | 3.7 | 2.4 | 3.1 | 2.7 | 2.4 | 2.3 | 3.3 | 3.1 |
| Transfers | 2.4 | 1.0 | 0.6 | 5.2 | 2.2 | 1.2 | 0.6 | 2.5 | 5.7 |
| Warming | 1.1 | 0.9 | 0.9 | 1.2 | 0.9 | 1.0 | 0.6 | 1.0 | 1.2 |
| Canary | 0.5 | 0.4 | 0.5 | 2.3 | 0.5 | 0.5 | 0.3 | 0.3 | 2.4 |
| TLS handshakes | 0.0 | 0.3 | 0.3 | 0.5 | 0.2 | 0.2 | 0.2 | 0.1 | 0.5 |
| Rest of JVM | 7.7 | 8.7 | 6.8 | 13.2 | 10.4 | 9.3 | 16.2 | 16.9 | 13.8 |
| Outside the JVMs | 18.8 | 14.1 | 18.2 | 18.2 | 18.1 | 18.9 | 17.7 | 18.0 | 18.2 |
| Steal | 15.3 | 11.0 | 11.6 | 11.7 | 11.7 | 12.3 | 10.6 | 8.8 | 11.8 |
| Idle | 26.2 | 0.8 | 5.6 | 2.5 | 9.1 | 14.0 | 14.0 | 10.9 | 2.0 |
| TCP connects/s | 97 | 80 | 8 | 203 | 91 | 12 | 30 | 25 | 226 |
| TCP accepts/s | 0 | 583 | 470 | 483 | 313 | 324 | 1126 | 530 | 495 |
| UDP buffer drops/s | 0 | 10667 | 14251 | 16026 | 968 | 416 | 539 | 0 | 17621 |

Seventeen JVMs per machine compiled for the whole run, with 13 to 25% of the cores, and idle time was under 6% until the swap ended. The echo itself failed 3% beside them.
Socket buffers dropped 11,000 to 16,000 datagrams a second in those periods, and `UnavailableException` was equally frequent in all zones. That suggests the three replicas of the hottest keys, which was not confirmed.
Heartbeats, the routing relay and the delay probe took 9% of the cores.

## ad47ffbb: with the tail balancer, the corrected load signal and the longer warm-up

The scenario `full-size`, one run, with an added step that cut one zone's servers off from all other machines for 18 s. These machines had 4 to 7% steal time, and an echo like that of the 0.4.0 run, so the two can be compared roughly.
**No lookup failed at the start, in the swap, with a machine killed or with a zone cut off, and none was wrong.** 26,092 failed within one window when a zone was killed.

| Period | Typical p50 / p90 / p99 | Worst host's p99 | Worst zone and window, p99 | One-client JVMs, typical | Failed | Wrong | Cross-zone | Requests per lookup | Packets per lookup | Connections per client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| echo, 15 s | 2.78 / 5.73 / 14.0 | 120 | 35.1 | 2.96 / 5.98 / 14.1 | 0 | 0 |  |  | 2.00 |  |
| start, 40 s | 4.08 / 11.2 / 25.2 | 208 | 51.7 | 4.38 / 11.6 / 26.4 | 0 | 0 | 2.1% | 1.013 | 2.06 | 3.1 |
| steady, 40 s | 3.46 / 7.65 / 17.9 | 191 | 108 | 3.57 / 7.71 / 17.4 | 0 | 0 | 2.9% | 1.015 | 2.05 | 3.0 |
| swap, 90 s | 4.77 / 14.3 / 31.0 | 330 | 188 | 4.86 / 14.2 / 30.7 | 0 | 0 | 5.1% | 1.018 | 2.08 | 3.0 |
| host-killed, 20 s | 3.78 / 10.7 / 44.5 | 137 | 86.5 | 3.87 / 10.0 / 34.0 | 0 | 0 | 3.4% | 1.021 | 2.10 | 3.0 |
| host-paused, 20 s | 3.44 / 8.70 / 21.5 | 260 | 114 | 3.54 / 8.64 / 21.2 | 43 (0.0004%) | 0 | 2.8% | 1.020 | 2.08 | 3.0 |
| zone-killed, 40 s | 4.99 / 14.2 / 33.3 | inf | inf | 4.93 / 14.0 / 32.4 | 26092 (0.1304%) | 0 | 35.3% | 1.057 | 2.15 | 3.0 |
| recovery, 15 s | 4.13 / 11.1 / 24.7 | 352 | 112 | 4.19 / 11.0 / 24.4 | 1 (0.0000%) | 0 | 11.6% | 1.051 | 2.16 | 3.2 |
| zone-cut-off, 30 s | 4.83 / 16.1 / 54.0 | 268 | 196 | 4.74 / 15.1 / 49.9 | 0 | 0 | 28.9% | 1.071 | 2.16 | 3.1 |
| healed, 15 s | 3.52 / 7.90 / 16.6 | 186 | 99.3 | 3.63 / 7.87 / 16.2 | 0 | 0 | 7.0% | 1.016 | 2.10 | 3.2 |

### The swap: 87 s, against a limit of 47
| Seconds | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| From the publish until downloaded (300 servers) | 65 | 76 | 82 | 6 |
| From the publish until live (20 tables) | 77 | 84 | 87 | 2 |
| In the phase checks (20 tables) | 4 | 5 | 5 | 0 |
| In the phase admission (20 tables) | 1 | 1 | 1 | 0 |
| In the phase download (20 tables) | 68 | 74 | 76 | 2 |
| In the phase canary (20 tables) | 3 | 3 | 3 | 0 |
| In the phase flip (20 tables) | 1 | 1 | 2 | 1 |
| In the phase drain (20 tables) | 1 | 1 | 1 | 0 |

| % of the cores of 60 hosts: server | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | zone-cut-off | healed | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server loops | 8.4 | 18.8 | 20.8 | 17.7 | 20.2 | 19.8 | 20.8 | 21.0 | 17.5 | 19.8 | 17.3 |
| JIT | 1.4 | 11.4 | 1.5 | 8.6 | 6.0 | 3.3 | 10.5 | 11.4 | 6.2 | 3.0 | 8.4 |
| GC | 1.3 | 1.0 | 0.8 | 1.0 | 0.8 | 0.7 | 1.4 | 1.3 | 1.1 | 0.9 | 1.0 |
| Transfers | 0.1 | 0.1 | 0.1 | 7.5 | 0.7 | 0.8 | 1.0 | 0.7 | 0.4 | 0.5 | 8.7 |
| Warming | 0.4 | 0.3 | 0.3 | 1.1 | 0.3 | 0.3 | 0.6 | 0.5 | 0.3 | 0.3 | 1.1 |
| Canary | 0.2 | 0.1 | 0.1 | 1.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 | 0.1 | 0.9 |
| Rest of JVM | 1.4 | 2.4 | 2.1 | 3.9 | 3.2 | 2.8 | 9.1 | 4.7 | 3.2 | 3.2 | 3.9 |
| Outside the JVMs | 26.5 | 22.1 | 27.6 | 30.5 | 27.8 | 27.7 | 23.4 | 26.4 | 23.2 | 27.7 | 31.1 |
| Steal | 5.7 | 5.2 | 4.8 | 6.8 | 3.9 | 4.3 | 4.3 | 5.6 | 4.1 | 3.8 | 7.0 |
| iowait | 0.0 | 0.0 | 0.0 | 0.7 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 | 0.0 | 0.8 |
| Idle | 53.6 | 37.6 | 41.3 | 19.9 | 36.3 | 39.7 | 28.1 | 27.4 | 42.8 | 40.1 | 18.5 |

| % of the cores of 45 hosts: load | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | zone-cut-off | healed | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client | 13.9 | 24.4 | 26.8 | 27.5 | 27.7 | 27.6 | 29.0 | 29.4 | 29.0 | 27.7 | 27.6 |
| Generator | 8.1 | 5.9 | 6.8 | 6.3 | 6.3 | 6.6 | 5.8 | 6.0 | 5.9 | 6.6 | 6.3 |
| JIT | 1.7 | 15.1 | 2.2 | 3.8 | 3.8 | 2.2 | 5.2 | 3.0 | 3.3 | 1.1 | 4.1 |
| Outside the JVMs | 27.5 | 24.8 | 30.0 | 29.3 | 30.4 | 30.0 | 29.9 | 30.2 | 30.2 | 30.3 | 29.1 |
| Steal | 6.4 | 5.7 | 4.9 | 5.9 | 5.1 | 5.7 | 6.2 | 6.0 | 6.1 | 5.3 | 6.1 |
| Idle | 41.1 | 21.7 | 28.3 | 25.6 | 25.4 | 27.1 | 22.6 | 24.5 | 24.4 | 28.1 | 25.3 |

**Why the last were last.** They were on machines with 5 to 22% idle time, and had been relieved of up to 45% of their bytes. The last download ended 8% after the 90th percentile, and the last table went live 5 s later.

| Goal | 0.4.0 | Now | Obstacle |
|---|---|---|---|
| Steady p99 at most 1.5 times the echo's | 15-23 ms, against 10-16 in another run | 1.28 times | |
| Under 1% cross-zone; under 2% in the swap | 4%; 19% | 2.9%; 5.1% | Ejections and the load signal answer real stalls of shared machines. Their shares were measured only on ce00b333. |
| Swap p99 at most 1.25 times the steady one, with no failure | 268 ms, 177,113 failed | 1.73 times (31 ms), none failed | Idle time halves. Compilers take as much as the transfers, 8% of the cores each, and the tunnel 3% more. |
| No failure with a machine killed or paused | 24,972 | 0; 43 | The 43 were timeouts that fired up to 1.9 s late, so their client process had stalled. |
| A zone killed: none in other zones, under 0.01% in its own | 2.1 million, in all zones | 0; 0.39% | One client machine had over 1% failures, and timeouts fired up to 2.1 s late. The run above had 228 failures. Whether that machine had all of them, and why it stalled, is not known. |
| A zone cut off | Not measured | None failed | |
| At most 6 connections, and a start in 1 s | 680 and 3.9 s with 1,020 servers | 3 to 4.4 on average. 0.8 s in a shared JVM and 1.9 s in a new one; 2.8 and 2.4 s with 1,020 servers | All clients start together, on cold JVMs. |

## a48bbd4c and the client of 0add0e03: callers send their own lookups, the client cache, and less compilation in servers

The build was a48bbd4c with the four client commits up to 0add0e03, before they were rebased. The scenario is `full-size` with `generations=3`, a further table of 20,000 rows and 18 bucket machines.
Steal time was 6 to 18%. **120 of 116 million lookups failed, all when their zone was killed, and none was wrong.** The echo ran while steal time was at its highest.

| Period | Typical p50 / p90 / p99 | Worst host's p99 | Worst zone and window, p99 | One-client JVMs, typical | Failed | Wrong | Cross-zone | Requests per lookup | Packets per lookup | Connections per client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| echo, 15 s | 4.48 / 17.3 / 61.4 | 153 | 127 | 4.67 / 17.2 / 64.0 | 0 | 0 |  |  | 2.00 |  |
| start, 30 s | 6.24 / 20.0 / 55.6 | 360 | 193 | 5.92 / 17.5 / 48.6 | 0 | 0 | 3.4% | 1.014 | 2.08 | 3.2 |
| steady, 30 s | 4.29 / 10.9 / 25.7 | 143 | 92.2 | 4.32 / 10.8 / 25.9 | 0 | 0 | 3.4% | 1.010 | 2.04 | 3.0 |
| swap, 100 s | 4.90 / 14.6 / 37.4 | 133 | 85.5 | 4.90 / 14.1 / 36.9 | 0 | 0 | 6.0% | 1.031 | 2.10 | 3.0 |
| host-killed, 20 s | 3.73 / 9.22 / 45.8 | 170 | 111 | 3.89 / 8.96 / 29.2 | 0 | 0 | 3.2% | 1.004 | 2.06 | 3.0 |
| host-paused, 20 s | 3.49 / 7.65 / 19.8 | 153 | 80.4 | 3.55 / 7.46 / 18.7 | 0 | 0 | 2.5% | 1.001 | 2.07 | 3.0 |
| zone-killed, 30 s | 5.57 / 17.0 / 42.8 | 360 | 186 | 5.28 / 14.9 / 45.1 | 120 (0.0008%) | 0 | 34.1% | 1.064 | 2.17 | 3.0 |
| recovery, 10 s | 4.54 / 11.6 / 30.5 | 276 | 142 | 4.61 / 11.3 / 31.6 | 0 | 0 | 9.7% | 1.083 | 2.23 | 3.4 |

### The swap: 91 s, against a limit of 47
| Seconds | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| From the publish until downloaded (300 servers) | 69 | 82 | 87 | 5 |
| From the publish until live (21 tables) | 88 | 90 | 91 | 2 |
| In the phase checks (21 tables) | 8 | 9 | 9 | 0 |
| In the phase admission (21 tables) | 1 | 1 | 2 | 1 |
| In the phase download (21 tables) | 74 | 76 | 79 | 3 |
| In the phase canary (21 tables) | 3 | 3 | 3 | 0 |
| In the phase flip (21 tables) | 1 | 1 | 2 | 1 |
| In the phase drain (21 tables) | 1 | 1 | 1 | 0 |

| % of the cores of 60 hosts: server | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server loops | 8.0 | 20.2 | 21.5 | 19.4 | 21.2 | 20.8 | 20.0 | 21.9 | 18.9 |
| JIT | 0.6 | 5.6 | 0.9 | 2.3 | 1.6 | 1.5 | 8.6 | 5.5 | 2.6 |
| GC | 1.3 | 0.9 | 0.8 | 1.0 | 0.8 | 0.7 | 1.4 | 2.1 | 1.0 |
| Transfers | 0.1 | 0.2 | 0.1 | 7.1 | 0.6 | 1.1 | 1.2 | 1.0 | 8.6 |
| Warming | 0.4 | 0.3 | 0.3 | 1.0 | 0.3 | 0.4 | 0.4 | 0.5 | 0.9 |
| Canary | 0.2 | 0.1 | 0.2 | 0.9 | 0.2 | 0.2 | 0.1 | 0.3 | 0.8 |
| Rest of JVM | 1.6 | 3.4 | 2.3 | 4.2 | 3.5 | 3.3 | 10.8 | 4.7 | 4.3 |
| Outside the JVMs | 23.1 | 19.7 | 24.8 | 28.9 | 26.4 | 27.1 | 22.7 | 26.1 | 29.6 |
| Steal | 14.8 | 10.4 | 10.0 | 8.5 | 6.3 | 5.7 | 5.7 | 7.4 | 8.8 |
| iowait | 0.0 | 0.0 | 0.0 | 0.8 | 0.0 | 0.1 | 0.1 | 0.0 | 0.9 |
| Idle | 48.6 | 38.0 | 38.6 | 24.6 | 38.5 | 38.7 | 28.1 | 29.5 | 22.2 |
| TCP connects/s | 0 | 23 | 0 | 95 | 10 | 17 | 38 | 5 | 116 |

| % of the cores of 45 hosts: load | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client | 13.4 | 14.8 | 14.1 | 15.5 | 14.5 | 14.1 | 18.2 | 18.1 | 15.8 |
| Generator | 7.7 | 11.7 | 13.4 | 13.1 | 13.4 | 13.5 | 12.1 | 12.4 | 13.0 |
| JIT | 1.8 | 22.5 | 2.9 | 3.7 | 3.6 | 2.7 | 6.9 | 4.3 | 4.2 |
| GC | 0.4 | 1.2 | 0.4 | 0.5 | 0.5 | 0.6 | 0.6 | 0.6 | 0.5 |
| Rest of JVM | 0.1 | 0.8 | 0.1 | 0.1 | 0.3 | 0.1 | 0.6 | 0.2 | 0.1 |
| Outside the JVMs | 22.8 | 22.3 | 27.4 | 28.3 | 28.9 | 29.7 | 28.5 | 29.1 | 28.2 |
| Steal | 17.6 | 10.3 | 9.6 | 7.9 | 6.9 | 5.6 | 8.3 | 8.0 | 7.8 |
| Idle | 35.3 | 15.5 | 31.7 | 29.8 | 31.4 | 33.4 | 24.4 | 26.8 | 29.2 |
| TCP connects/s | 0 | 118 | 58 | 140 | 50 | 44 | 477 | 379 | 165 |

The generator's row now includes the sending of lookups. **Why the last were last:** they were on machines with 19 to 27% idle time, and had been relieved of 20 to 50% of their bytes, so their pacers held them back.
Compilers took 2.3% of the server cores in the swap, against 8.6% before, and 5.6% at the start, against 11.4%.

### Datagrams and TCP, alternating
The same machines and servers, with new clients for each run. The cells give the typical p99 in ms, and the failed lookups. The second pair had the client cache off.

| Run | Start | Steady | Swap | Zone killed | Next 10 s | Cross-zone: steady; swap |
|---|---|---|---|---|---|---|
| Datagrams 1 | 55.6; 0 | 25.7; 0 | 37.4; 0 | 42.8; 120 | 30.5; 0 | 3.4%; 6.0% |
| TCP 1 | 158; 555 | 49.2; 0 | 4522; 731,970 | 705; 22,941 | 348; 23,159 | 2.5%; 11.8% |
| Datagrams 2 | 36.1; 0 | 16.6; 0 | 29.1; 1 | 68.1; 617 | 30.0; 0 | 0.9%; 2.1% |
| TCP 2 | 158; 846 | 64.3; 12,188 | 83.5; 82,674 | 623; 136,914 | 467; 76,114 | 3.2%; 5.4% |
| Datagrams 3 | 50.7; 1 | 25.2; 0 | 33.3; 25 | 72.7; 4,102 | 22.7; 0 | 5.1%; 3.5% |
| TCP 3 | 223; 23,439 | 84.0; 99,100 | 75.3; 23,470 | 823; 104,577 | 651; 45,253 | 5.8%; 5.5% |

**Datagrams win every period of every pair**: 120 to 4,129 failed lookups per run, against 296,000 to 779,000. In the third TCP run, clients made 36,000 connection attempts a second after the zone's loss,
and 2,300 a second under steady load, where the mesh was still growing. TCP's clients also took 29% of their machines' cores beside the generator, since only a datagram can be sent by its caller.

### Skew and restarts
One run each, on the same cluster. Even traffic had a typical p99 of 17 to 26 ms, and 29 to 37 ms in the swap.

| Traffic | Steady p99; failed | Swap p99; failed | Requests per lookup |
|---|---|---|---|
| Half on one key, which changes every 3 s | 11.7; 0 | 20.9; 677, from [one key change](bugs/hot-key-herd.md) | 0.52 |
| 30% on a table of 20,000 rows, 99% absent | 21.4; 0 | 38.4; 42 | 1.02 |
| A rolling restart of a zone, of which under half fitted in the 60 s | 26.1, against 25.2 before it; 1 | | 1.02 |

### Against the goals
| Goal | Three runs with datagrams | Obstacle |
|---|---|---|
| Steady p99 at most 1.5 times the echo's | 17 to 26 ms; the one echo had 61 | |
| Under 1% cross-zone; under 2% in the swap | 0.9 to 5.1%; 2.1 to 6.0% | Hedges and ejections answer real stalls of shared machines. |
| Swap p99 at most 1.25 times the steady one, with no failure | 1.32, 1.46 and 1.75 times; 0, 1 and 25 failed | Transfers take 7% of the cores and the tunnel 4% more, on machines that have 39% idle time. |
| No failure with a machine killed or paused | None, in one run | |
| A zone killed: under 0.01% fail in it, and none elsewhere | 0.002%, 0.012% and 0.08% of its lookups | [Recompilation on the slowest client machines](client-cpu.md#why-a-zones-loss-failed-lookups) |
| All start, and p99 is normal after 10 s | 0, 0 and 1 failed. The first 30 s had twice the steady p99. | Compilers take 22% of the client machines' cores. |

## e7d0450a: 1,020 servers with half a core each

The scenario `full-size-1020-servers`, one run, with 60 eight-core machines for the servers and 9 for the bucket. Steal time was 10 to 23%.
**945 of 105 million lookups failed (0.0009%; the goal is under 0.01%), and none was wrong.** The swap raised the typical p99 by 1.19 times.

| Period | Typical p50 / p90 / p99 | Worst host's p99 | Worst zone and window, p99 | One-client JVMs, typical | Failed | Wrong | Cross-zone | Requests per lookup | Packets per lookup | Connections per client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| echo, 15 s | 3.86 / 17.2 / 47.4 | 146 | 81.9 | 4.00 / 17.0 / 48.1 | 0 | 0 |  |  | 2.00 |  |
| start, 40 s | 6.69 / 27.8 / 64.3 | 330 | 182 | 6.82 / 26.4 / 65.5 | 0 | 0 | 1.8% | 1.005 | 2.04 | 3.1 |
| steady, 40 s | 5.02 / 18.9 / 47.4 | 139 | 83.5 | 5.15 / 18.2 / 45.6 | 0 | 0 | 2.9% | 1.010 | 2.04 | 3.0 |
| swap, 50 s | 5.63 / 22.5 / 56.3 | 247 | 146 | 5.60 / 21.4 / 50.9 | 0 | 0 | 2.5% | 1.010 | 2.07 | 3.0 |
| host-killed, 20 s | 3.97 / 17.0 / 140 | 840 | 416 | 3.86 / 13.8 / 81.9 | 93 (0.0009%) | 0 | 2.0% | 1.007 | 2.03 | 3.0 |
| host-paused, 20 s | 4.22 / 14.5 / 34.3 | 210 | 108 | 4.00 / 13.7 / 33.3 | 2 (0.0000%) | 0 | 1.7% | 1.005 | 2.05 | 3.1 |
| zone-killed, 40 s | 4.93 / 20.4 / 85.0 | 395 | 328 | 4.93 / 17.7 / 78.8 | 850 (0.0043%) | 0 | 34.4% | 1.041 | 2.08 | 3.2 |
| recovery, 10 s | 5.73 / 19.8 / 50.2 | 487 | 170 | 5.57 / 18.8 / 52.2 | 0 | 0 | 14.4% | 1.039 | 2.12 | 3.5 |

### The swap: 45 s, against a limit of about 17
The limit is 66 GB at 3.9 GB/s, which scales the earlier bucket's 6.5 GB/s to nine machines. At this size the checks, the canary and the flip take as long as the download.

| Seconds | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| From the publish until downloaded (1020 servers) | 29 | 34 | 37 | 2 |
| From the publish until live (20 tables) | 41 | 42 | 43 | 1 |
| In the phase checks (20 tables) | 8 | 8 | 8 | 0 |
| In the phase admission (20 tables) | 2 | 2 | 2 | 0 |
| In the phase download (20 tables) | 23 | 26 | 28 | 2 |
| In the phase canary (20 tables) | 2 | 5 | 7 | 2 |
| In the phase flip (20 tables) | 2 | 5 | 7 | 2 |
| In the phase drain (20 tables) | 0 | 2 | 2 | 0 |

| % of the cores of 60 hosts: server | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server loops | 5.4 | 15.0 | 15.1 | 15.0 | 14.1 | 14.2 | 15.7 | 18.2 | 15.0 |
| JIT | 1.0 | 6.3 | 1.2 | 5.5 | 1.5 | 2.2 | 8.1 | 10.9 | 6.4 |
| GC | 2.0 | 1.6 | 1.7 | 2.0 | 2.0 | 2.0 | 2.2 | 2.2 | 2.1 |
| Transfers | 0.2 | 0.2 | 0.2 | 5.5 | 0.3 | 2.0 | 1.0 | 0.7 | 7.8 |
| Warming | 0.3 | 0.2 | 0.2 | 0.7 | 0.2 | 0.3 | 0.2 | 0.3 | 0.6 |
| Canary | 0.3 | 0.3 | 0.3 | 1.6 | 0.3 | 0.3 | 0.2 | 0.4 | 0.7 |
| Rest of JVM | 2.5 | 4.1 | 3.7 | 7.7 | 5.3 | 6.8 | 13.3 | 13.4 | 8.8 |
| Outside the JVMs | 11.5 | 7.7 | 10.1 | 10.3 | 10.5 | 10.4 | 10.0 | 10.0 | 10.4 |
| Steal | 22.6 | 21.0 | 22.5 | 17.4 | 17.2 | 15.5 | 11.8 | 12.2 | 17.2 |
| iowait | 0.1 | 0.0 | 0.1 | 0.8 | 0.1 | 0.2 | 0.1 | 0.0 | 0.7 |
| Idle | 53.5 | 42.8 | 44.3 | 32.6 | 48.0 | 45.6 | 36.8 | 31.1 | 29.1 |
| TCP connects/s | 0 | 44 | 0 | 367 | 9 | 123 | 58 | 41 | 524 |

| % of the cores of 45 hosts: load | echo | start | steady | swap | host-killed | host-paused | zone-killed | recovery | swap, up to the 90% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client | 13.7 | 16.0 | 15.8 | 17.1 | 17.0 | 17.0 | 18.3 | 25.8 | 17.6 |
| Generator | 7.7 | 12.2 | 13.6 | 13.1 | 13.3 | 13.8 | 12.9 | 11.9 | 12.7 |
| JIT | 2.0 | 21.8 | 3.8 | 8.4 | 7.1 | 6.1 | 7.7 | 7.0 | 9.7 |
| GC | 0.4 | 1.7 | 0.7 | 0.9 | 0.5 | 0.8 | 0.8 | 0.7 | 1.1 |
| Rest of JVM | 0.1 | 0.9 | 0.1 | 0.4 | 0.5 | 0.3 | 0.5 | 0.3 | 0.5 |
| Outside the JVMs | 20.0 | 18.2 | 21.2 | 21.4 | 22.6 | 22.8 | 23.6 | 24.4 | 21.1 |
| Steal | 18.1 | 12.1 | 16.8 | 14.9 | 12.7 | 12.7 | 12.3 | 9.7 | 15.4 |
| Idle | 37.3 | 16.3 | 27.6 | 22.7 | 25.8 | 26.1 | 23.4 | 19.8 | 20.6 |
| TCP connects/s | 0 | 119 | 87 | 81 | 89 | 161 | 456 | 229 | 97 |

**Why the last were last.** Three of the last six had 1.5 to 3 times the usual bytes. The others were on machines with 25 to 43% idle time.

### What this says
1. **The client machines are now the bottleneck**, with 16 to 28% idle time against the servers' 31 to 48%. Compilers take 22% of their cores at the start.
2. **A change of any server's state is felt by all clients.** One killed machine tripled the typical p99, in all zones, and during the zone's return the clients used 26% of their cores in place of 16%.
   Each client rebuilds its list of 1,020 endpoints for every such change, and discards compiled code at the first. That is read from the code, and was not profiled.
3. **Hedges and ejections explain two thirds of the cross-zone traffic.** A second measurement with `min_hedge_delay=40ms` had 0.9% in place of 2.9%, and a typical p99 of 58 ms in place of 47. It also had the cache off and a shorter warm-up.
   So on these machines the goal of 1% costs tail latency, and the default stays.
4. **A client starts in 1.8 to 2.0 s**, alone in a new JVM on a nearly idle machine. It loads 4,500 classes: 0.3 s go to its YAML settings, 0.5 to the TLS context and Netty, 0.5 to the first handshake, and 0.6 to the routing and the warm-up. The goal of 1 s needs a class archive, which a library cannot impose.

### The p99 of each window
These are the points of the README's plot, in ms, for windows of 10 s from the first steady one. The echo's six windows had 35 to 82.

| Clients' zone | p99 |
|---|---|
| a | 68 83 66 79 75 82 56 37 35 227 33 39 44 328 40 39 191 134 |
| b | 58 62 47 80 112 146 94 75 51 259 58 63 108 208 55 100 163 170 |
| c | 60 50 77 70 94 96 103 75 74 416 103 60 99 165 73 49 114 106 |

## 6ac1fa89: the release, at a twentieth of the size, with four faults in one swap

**This is not a full-size run**; the budget did not allow one. It is `full-size` with 18 servers on six two-core machines, one two-core machine for the bucket, 100 million keys, 102 clients and 25,000 lookups/s.
Nodes and clients came from the tarball. One run, with steal times of 1 to 9% on the servers and 7 to 17% on the clients. **None of 5.1 million lookups failed, and none was wrong.**

The power loss dropped the unsynced writes of half of zone b, whose servers were started 5 s later. Half of zone a was paused for 6 s. Zone c was cut off for 25 s, with its clients and its coordinator.
The power loss also ended that machine's runner, so the result is marked incomplete and lacks its CPU samples.

| Period | Typical p50 / p90 / p99, ms | Worst zone and window, p99 | Cross-zone | Server machines idle |
|---|---|---|---|---|
| Echo | 1.86 / 3.14 / 5.70 | 18.8 | | 66% |
| Start, 30 s | 2.72 / 5.47 / 10.4 | 14.7 | 0.7% | 53% |
| Steady, 30 s | 2.37 / 4.42 / 8.19 | 16.3 | 0.1% | 54% |
| The swap outside the faults, 80 s | 3.49 / 7.42 / 16.4 | 36.6 | 3.5% | 40% |
| Power loss, 20 s | 4.64 / 11.5 / 27.0 | 42.5 | 18% | 17% |
| A machine paused, 10 s | 6.78 / 24.7 / 76.8 | 83.5 | 25% | 18% |
| The leader killed, 10 s | 3.10 / 8.19 / 20.6 | 27.4 | 6.1% | 20% |
| A zone cut off, 30 s | 4.16 / 9.98 / 25.0 | 35.6 | 5.5% | 30% |

**The swap took 144 s, against a limit of about 71**: 15.3 GB at 215 MB/s, which scales a four-core bucket machine's rate to two cores.

| Seconds from the publish | Half | 90% | Last |
|---|---|---|---|
| Downloaded (18 servers) | 108 | 139 | 139 |
| Live (20 tables) | 105 | 133 | 143 |

Up to the 90%, the servers' machines spent 18% in the loops, 8% in transfers, 4% in compilers, 10% in the rest of the JVMs and 23% outside them, with 0.4% iowait, 4% steal time and 30% idle time.
**The last three servers were those that lost power.** Each downloaded 1.4 to 1.5 GB in place of 0.85, and the fleet 19.6 GB in place of 15.3. Both halves of zone b downloaded more, so the leader probably moved copies away and back. That was not examined.

A second measurement, with the client cache off, restarted a zone's six servers one by one in 90 s. None of 4.0 million lookups failed.
The typical p99 went from 5.8 to 7.7 ms, which is 1.34 times against a goal of 1.25. The worst window had 14.5 ms, against 11.7 in steady state.
