# The CPU cost of a download

**Problem.** At full size a swap left the servers no idle time. A download over TLS cost 4.0 to 4.7 CPU-seconds per GB, where one SHA-256 pass costs 1.0,
and the JIT compilers took 11% of all server cores. The goal was twice the SHA-256 pass.

**The goal is missed.** The transfer threads use 10 to 20% less, and C2 about a third less. With large files the threads still cost 3.6 SHA-256 passes.

A server with two cores, a heap of 1 GB and 40 lookups/s staged one build of 0.96 GB repeatedly, over TLS at 100 MB/s, onto ext4 on a virtio disk. The bucket was on loopback.
Figures are CPU-seconds per build, from each thread's `schedstat`. "Cold" is a JVM's first download and "warm" its second. The machine was shared, and one
configuration varied by up to 30% between runs, so single runs show only large effects. One SHA-256 pass cost 0.67 to 0.74 in every profile.

## Where it goes

These are async-profiler's samples of warm transfer threads, one run each.

| Part | 0.4.0, 140 files | Now, 8 files |
|---|---|---|
| SHA-256, with its copy from the direct buffer | 0.74 | 0.79 |
| Socket reads, with the acknowledgements that they send | 0.92 | 0.55 |
| AES-GCM | 0.31 | 0.37 |
| The rest of TLS and HTTP, and copies | 0.18 | 0.38 |
| Direct writes | 0.55 | 0.27 |
| Waits for the pacer | 0.21 | 0.13 |
| The SDK's requests, about 3 ms each | 0.46 | 0.05 |
| Creating, recording and opening files | 0.3 | 0.02 |
| **Total** | **3.8** | **2.6** |

The hash, the bare cipher (0.22), the kernel's part of the reads (0.4), the writes and the waits come to 1.7. So twice the hash is out of reach here even with no copy and no HTTP client.
A cold JVM adds about 0.6 before the cipher's intrinsics engage, and as much again for loading and interpreting the SDK.

## Each change by itself

Each row adds to the kept rows above it. These are single runs with 140 files.

| Change | Transfer threads, cold; warm | Their context switches | Kept |
|---|---|---|---|
| 0.4.0 | 4.57; 3.41 | 24,300 | |
| A buffer of 128 KiB under the TLS socket | 4.11; 3.24 | 24,300 | Yes |
| One wait per 128 KiB, in place of 64 | 3.99; 3.23 | 17,200 | |
| One wait and one write per 256 KiB | 4.09; 3.06 | 9,700 | Yes |
| A receive buffer of 256 KiB | 4.01; 3.30 | 9,700 | No |
| That, with waits and writes of 512 KiB | 3.52; 2.84 | 5,900 | No: a read may wait for a whole write |

C2 spent its time on the class loader (0.57 for one method), on streams and collections, and on inlining the blocking socket into `SSLTransport.decode`.

| Code that C2 may compile | C2, cold | C2, warm | Kept |
|---|---|---|---|
| All | 1.73, 2.46 | 0.76, 1.12 | |
| All but control code and blocking sockets (`server-compile-commands`) | 1.63, 1.70 | 0.48, 0.40 | Yes. The transfer threads' time did not change beyond the noise |
| The same, but sockets and the HTTP client too | 1.87 | 1.18 | No |
| Only lookups and cryptography; with 3,000 lookups/s, where "all" had 1.63 and 0.76 | 1.18, 1.33 | 0.28, 0.26 | No: new code on the lookup path would silently stay in C1 |

## Against 0.4.0

Three alternating runs with 140 files. The whole process includes 0.5 to 0.9 for heartbeats and lookups.

| | 0.4.0 | Now |
|---|---|---|
| Cold: transfer threads | 4.13, 4.09, 4.37 | 3.73, 3.49, 3.56 |
| Cold: C2 | 2.24, 2.56, 2.07 | 1.39, 0.87, 1.52 |
| Cold: the process | 8.13, 8.42, 8.33 | 7.67, 6.59, 7.46 |
| Warm: transfer threads | 3.35, 3.57, 3.45 | 3.53, 3.33, 3.03 |
| Warm: the process | 5.08, 5.85, 5.32 | 5.61, 5.13, 5.20 |

The warm gain is within the noise there. In two more alternating runs, under the profiler, the warm process took 7.15 and 7.12 against 6.09 and 5.38.

| One JVM each, three transfers in turn | 0.4.0 | Now |
|---|---|---|
| 8 files: transfer threads | 3.90, 3.40, 3.11 | 2.77, 2.72, 2.76 |
| 8 files: the process | 7.11, 5.24, 4.18 | 6.05, 4.17, 3.83 |
| 140 patches, 8% changed: transfer threads | 3.63, 2.91, 3.45 | 3.37, 2.66, 3.25 |

A patch spends 0.8 on the hash, 0.5 on reading its base, 0.4 on writes, 0.4 on requests and about 0.3 on the merge.
An upload to a peer took 2.05 and 2.20, and takes 1.80 and 1.70 with one wait per chunk. Its largest part is one socket write per TLS record.

## Not built

| Option | Reason |
|---|---|
| Signed requests without the SDK | It could save about 0.6 with files of 7 MB, and a tenth of that with files of 48 MiB or more. It would lose the SDK's endpoints, proxies and errors |
| A faster hash than SHA-256 | It saves 0.7, but changes the format, and does not resist a deliberate collision |
| An `SSLEngine` that decrypts into the aligned buffer | It saves about 0.3 of copies, and needs an HTTP client of our own |

## The blob service

Without TLS a PUT was hashed three times: for the chunk signatures, for `x-amz-checksum-sha256`, and with MD5 for the ETag. The signed checksum header already binds the body, so files are now sent
without chunk signatures. The service's time in SHA-256 fell from 1.5 to 0.7 s/GB, which is what it was with TLS.

MD5 costs 1.55 s/GB and stays. S3Proxy computes it in a final method, and also serves it as `Content-MD5`, so a substitute would make other S3 tools report corruption.
A GET is written in pieces of 16 KiB by S3Proxy's handler, which has no setting for that.

## A server's first swap

At full size the compilers still took as much as the transfers, 8% of the server cores each. One server with two processors and 1,700 Zipf lookups/s swapped 20 tables, 1 GB in 60 files, over TLS.
The machine was heavily shared: one SHA-256 pass cost 1.0 to 1.5 CPU-seconds per GB. async-profiler's `features=comptask` attributed C2's time to methods. These are single runs, in CPU-seconds.

| | C2 | Of that: canary; AES-GCM | C1 | Transfers |
|---|---|---|---|---|
| Before | 7.1 | 2.1; 1.5 | 2.1 | 9.2 |
| Canary, warmer, routing and the JDK's collections left to C1, and no inlining within AES-GCM | 2.7 | 0; 0.6 | 1.9 | 8.3 |
| With the JVM options of [warm-start.md](warm-start.md) too | 1.8 | 0; 0.2 | 1.7 | 8.0 |

Datagrams and downloads share the JDK's AES-GCM code. The first large record took a new branch there, which discarded the lookups' compiled code too. On a quiet machine, a server with 25,000 lookups/s now deoptimized
one to three methods in the first 8 s of its first swap, and its client 10 to 13, all but a few at the first routing change.

**An HTTP client of our own would not reach the goal.** A prototype read 240 MB in each of four ways, with SHA-256, direct writes of 256 KiB and a sleep after each. These are CPU-seconds per GB in four rounds after a cold one.

| The SDK, from the blob service | `HttpsURLConnection`, from a peer | A bare `SSLEngine` loop that hashes from its own buffer, from a peer | SHA-256 alone |
|---|---|---|---|
| 5.4, 6.5, 6.9, 6.2 | 5.0, 5.3, 5.5, 5.1 | 4.9, 4.7, 5.1, 5.1 | 1.0, 1.1, 1.1, 1.3 |

The least code that Java allows costs 4.4 passes there, against 5.6, and only 5% less than `HttpsURLConnection` from the same source. It was not built.

**Downloads from peers** now have the buffered socket too. Receiving and decrypting took 1.99, 2.14 and 2.02 CPU-seconds per GB without it, and 1.64, 1.93 and 1.70 with it, alternating.

## Fewer threads at a low rate

**Problem.** Five servers on four cores of a quiet machine, with 50,000 lookups/s, had a p99 of over 100 ms in the first seconds of a swap. Each thread's `schedstat` showed why.
The lookup loops, at nice -10, fell from 65% to 42% of the cores and waited 3 s per second, because about 35 other threads were runnable: 15 for transfers, and the compilers.
The transfers were in handshakes and cold code, and so behind their rate, where the limiter never blocks. Safepoints took up to 31 ms.

A server now starts downloads in proportion to its share of the base rate, so one at first. A lower priority was rejected by reasoning: an unprivileged thread cannot raise it again when a deadline nears.

```sh
run-scenario swap tls=true echo_steps= publish_through_api=true window=2 generations=2 preloaded_generations=1 servers_per_host=5 server_cores=4 load_cores=12 \
  keys=10000000 tables=5 partitions=20 'server_java_options=-Xmx1g -XX:ActiveProcessorCount=2' node_settings=lookup.threads=1 cache_size=16MiB \
  distribution=zipf rate=50000 clients=40 load_processes=4 warm_up=16 'steps=wait:8 swap'
```

| Three alternating runs, ms | Steady p99 | Swap p90 | Swap p99 | Its first 2 s | Failed | Seconds |
|---|---|---|---|---|---|---|
| Four threads (de7bae2b) | 3.5, 2.2, 5.3 | 15.6, 3.2, 2.7 | 178, 28, 35 | 147, 52, 92 | 501, 0, 0 | 19, 19, 19 |
| By the share | 5.5, 2.0, 1.6 | 3.8, 1.5, 0.8 | 49, 20, 3.7 | 62, 121, 8.8 | 0, 0, 0 | 20, 19, 17 |

Each pair improved, but the ranges overlap, and the first window is not reliably better. The compilers remain unpaced.

## The floor

Each part of a download ran alone in one Java thread, compiled, on 256 MB in chunks of 256 KiB. These are CPU-seconds per GB in three rounds, on a shared Xeon virtual machine.

| SHA-256 | AES-GCM, records of 16 KiB | Socket reads on loopback | One copy | Direct writes | One sleep per chunk | Direct reads of a base |
|---|---|---|---|---|---|---|
| 1.13, 1.22, 1.00 | 0.21, 0.18, 0.16 | 0.44, 0.34, 0.37 | 0.05, 0.03, 0.03 | 0.40, 0.34, 0.31 | 0.28, 0.26, 0.29 | 0.29, 0.31, 0.27 |

The parts of a paced download add up to **1.9 to 2.2 passes**, and those of a patch with 8% changed to 1.8 to 1.9. That is with warm caches, and no TLS framing, HTTP, merge or file creation. So the goal of two is the floor itself, and nothing more was built.
In [16 first swaps on a quiet EPYC machine](swap-first-seconds.md), the transfer threads of nine servers took 14 to 16 CPU-seconds for about 3 GB in tmpfs and the transfers after a kill, and 25 in the first run.
