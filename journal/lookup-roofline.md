# The roofline of a datagram lookup

## Problem
At full size a server gets 1,700 lookups/s, and its loop used 100 us for each, where an unencrypted C echo used 40. The guess was that system calls and the garbage of AES-GCM made the difference, and that one ring for packets and reads would remove much of it.

## Method
Equal runs on the shared machine differed by a factor of two. So four servers and two C programs ran at the same time on two cores, and one generator sent each 1,500 Poisson lookups/s from 1,000 tickets. Half needed a disk read.
Ratios then repeated within about 5%. The C floor decrypts and encrypts with OpenSSL's AES-256-GCM and a new key each time, and makes the same 4 KiB direct read. It has no session, index, checksum or cache. The machine has no cycle counters.

| Loop | us per lookup | Context switches |
|---|---|---|
| C, with epoll, `recvmmsg`, `sendmmsg` and a ring for reads, as the server | 50.6 | 1.24 |
| C, with one ring: multishot receive, queued sends, deferred task work and one system call per cycle | 50.4 | 1.21 |
| Both, without the read | 32.9; 34.3 | 0.87; 0.85 |
| Flipstore | 97.5 | 1.22 |
| **With huge pages, which under ZGC cover only the compiled code** | 90.7 | 1.24 |
| The same with the serial collector and a young generation of 2 MB, which stays in the processor's cache | 88.3 | 1.23 |

Under `strace`, which makes batches larger, a request packet had about 0.9 `epoll_pwait2`, 0.7 `recvmmsg`, 0.4 `io_uring_enter` and 0.7 `sendmmsg`. No call was spare.

## What this says
- **One ring gains nothing, even in C.** The kernel's time is in the wake-up (10% of the loop), the virtual disk's notification (12%) and the UDP stack, which both designs need. It was not built.
- **The garbage costs at most 3%.** A young generation that never leaves the cache gained that much, although it also has no load barriers.
- **The rest is cold caches.** The kernel takes 50 to 60% of the loop, which is about the whole C program. The Java part is flat: the AES key schedule has 3%, `startLookup` 2%, the session's search 1.5%, and nearly every other method under 1%.
  A whole lookup costs under 30 us when it comes in a batch. So most of the time is spent on fetching code and data again after each sleep, which is why huge pages help.
- Generational Shenandoah had the same loop time, and its own threads used 0.04 cores more.

The server is at 1.8 times the floor, and **the goal of 1.3 is missed**. Only fewer wake-ups or a much smaller path would change that. [server-cpu.md](server-cpu.md) has the cost of the former in latency.
The latter needs a loop without Netty and a cipher without the JDK's provider layers, which the design does not allow.

## Peers
`SERVERS='flipstore-udp valkey-tls kvrocks-tls' FIRST_SERVER_CORE=8 DISK_KEYS=10000000 ROUNDS=2 DURATION=2s compare-peers`, on a 32-core virtual machine that also ran two other benchmarks.
Each server is pinned to one core, encrypts, and has 50 clients without pipelining. Kvrocks has its files in the page cache, and Flipstore reads the disk. The figures are lookups/s in each round.

| | Flipstore | Peer | Ratio |
|---|---|---|---|
| Cached, saturated | 69,000; 88,000 | Valkey: 64,000; 69,000 | 1.1; 1.3 |
| Cached, open loop within a p99 of 5 ms | 61,000; 73,000 | 53,000; 49,000 | 1.1; 1.5 |
| From disk, saturated | 59,000; 60,000 | Kvrocks: 28,000; 38,000 | 2.1; 1.6 |
| From disk, open loop within a p99 of 5 ms | 40,000; 32,000 | 19,000; 36,000 | 2.1; 0.9 |

**Twice the peers is missed.** The search is noisy, since one stall fails a step of 2 s and lowers the result by a tenth.
In an earlier run, four loops on four cores answered 285,000 cached lookups/s at 13 us each, so they scale. From disk they reached 135,000 at 25 us each, for a reason that was not examined.

Less inlining ([warm-start.md](warm-start.md)) may cost something at saturation. These are the median and the range of three rounds in us, with one server after the other:

| | Less inlining | The default | bb68e369 |
|---|---|---|---|
| Cached | 12.0 (11.8-14.7) | 13.2 (10.0-18.0) | 12.1 (9.7-12.3) |
| From disk | 22.3 (21.1-30.5), and 16.5 to 16.8 in the peers' run | 17.9 (17.8-51.1) | 17.3 (15.9-19.9) |

### The peers again
The same command with `DISK_KEYS=5000000`, on a busier machine, with Valkey 9.1 and Kvrocks 2.14. All servers were pinned to the same core and measured in turn, and the generator had two others.
Rates are the better of two rounds, and CPU times those of both.

| | Flipstore: lookups/s; us | Peer | Ratio of the rates |
|---|---|---|---|
| Cached, saturated | 66,000; 14.6, 18.8 | Valkey: 57,000; 13.5, 22.7 | 1.2 |
| Cached, within a p99 of 5 ms | 45,000; 16.8, 22.5 | 48,000; 16.3, 28.7 | 0.9 |
| From disk, saturated | 45,000; 20.1, 21.9 | Kvrocks: 21,000; 42.4, 45.1 | 2.1 |
| From disk, within a p99 of 5 ms | 50,000; 18.0, 29.8 | 19,000; 41.5, 51.5 | 2.6 |

**Twice Kvrocks is met in this run, and twice Valkey is missed.** The read path had not changed, so the difference from the first table is the machine's.
A cached lookup costs both servers about the same, since both receive and send one packet for it. The obstacles above remain, and the C floor was not measured again.

With TLS, 40 connections of 16 pipelined lookups from disk and two cores, one loop answered 33,000 and 20,000/s, and two loops 75,000 and 76,000, at 26 to 29 and 17 to 18 us.
So a second loop costs nothing extra. The runs did not alternate, and the first two followed the table's download, so the ratio above 2 is not a gain.
