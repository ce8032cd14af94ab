# Leader election, commits and heartbeats

## Problem

A lease may leave the leader only after a write that started after the request. The leader must serve 1,000
servers on one core and fail over in under 10 s.

## Election

A latch on an ephemeral znode adds a session timeout to ZooKeeper's own election, and a network hop to each
write. Instead, the process whose member leads ZooKeeper is the leader, and one znode's version fences older
terms. The client port can then stay on loopback. The latch was not built.

The slow case is a leader that can send but not receive. It wins the next election, and the others wait out
`initLimit` for it. At 5 s, two of eight one-way cuts took 8.0 and 8.1 s from lost quorum to a new term, on
top of 2 s of detection; the other six took 0.3 to 1.4 s. With 3 s, the worst of two more runs
were 5.0 and 4.6 s.

## State size

Three versions of 20 tables of 2,048 partitions exceed ZooKeeper's default transaction limit of 1 MB.
Content-addressed chunks would need several writes and garbage collection. Both ends of every connection are
ours, so the limit is raised to 64 MiB and a commit stays one transaction of the changed documents.

## Heartbeats at 1,000 servers

Setup: three real coordinators (1 GiB heap, 4 processors), and one throwaway process that played 1,000
servers over HTTP and reported 8 more partitions ready in each heartbeat. 20 tables of 2,048 partitions and
6 replicas were published at once. One run of each design, on a shared 32-core machine with a load average
of 80 to 120, so these are only a guide.

| | Routing as base64 in the JSON | Binary, written in 16 KiB pieces |
|---|---|---|
| Result | Stalled within 7 s; 767 servers counted as silent; no status for 15 s | No failed heartbeat |
| Leader's cores in successive 10 s of the swaps | | 2.24 and 1.10 (cold JIT, profiler on), 0.92, 0.74, 0.55 |
| Leader's cores afterwards | | 0.59 |
| Until 1,100 heartbeats were answered after a kill; a pause | | 4.8 s; 6.1 s, with no server declared dead |

Each server needs the same large update. As JSON it was encoded once per server, and the JDK's HTTP server
keeps, per connection, a buffer of twice the largest write. The two changes were made together, so their
separate gains are unknown. Updates are now shared arrays.

Heartbeats are aligned to slots of 100 servers, and a cycle waits 10 ms for its slot: 1,000 heartbeats a
second took 14 to 19 commits.

## The leader's CPU during 20 swaps

The fleet run's leader used 1.1 to 1.5 cores. The same kind of setup as above reproduced it: 1,000 played servers, 20 tables of
1,024 partitions (the fleet had about 130 each), and a status request every second. I had guessed JSON parsing of heartbeats.
async-profiler gave it 7%. Status took 31%, half of that in the finish estimate, which walked every share of every server once
per pending version. Routing deltas took 13% to write, at 55 MB/s.

| Change, cumulative; one run each with the profiler on and other builds running | Leader's cores | Status |
|---|---|---|
| None | 1.09-1.14 | 31% |
| Each server's remaining bytes in one cached array; shares found by server; blockers sorted once | 1.06-1.09 | 19% |

The total hardly moved: the rest is flat and mostly cache misses, and the other load on the machine differed. The next cost was
the number of revisions. Each batch of heartbeats made one, and each repeats the header of every version of every changed table.
The readiness of staged partitions is now published twice per heartbeat interval; flips and assignments still go out at once.
Deltas fell from 55-68 to 46 MB/s. docs/scale-one-machine.md at `317a47a` has the CPU use afterwards, but on a quiet machine without the
profiler, where the old code was not run: the gain of these changes is not isolated.

## Routing after a failover

A new leader has no deltas from its predecessor's revisions, and sent each server a snapshot: 657 MB in the setup above.

| Option | Verdict |
|---|---|
| One digest of the whole routing | Not built. Staged readiness is not durable, so it would never match during a swap |
| The leader fetches the old routing from a server | Not built. Servers are at about ten different revisions, and it needs I/O in the loop |
| **A digest per version's placement, and one for the servers** | 2 MB with no swap running. Costs each heartbeat up to 61 numbers |

## Clients fell back to snapshots

Found by reading the code. Each server encoded one delta per heartbeat, from its own previous revision. A client follows two
servers whose heartbeats are in different slots, so the second server's delta did not start at the client's revision, and its
history did not contain that revision either. While the routing changed, a client therefore fetched a snapshot at nearly every
push. Small clusters hid it, because all their servers share one slot. Servers now pass on the leader's deltas unchanged. The
gain was not measured by itself.

## The leader's CPU after a failover

A new leader used 1.7 to 4.1 cores, against a goal of one. `measure-metadata` with `simulate` reproduces it: 999 servers, 20 tables of
2,048 partitions, three versions, four processors. A follower runs none of the leader's code, so **about half of the CPU time is the C2
compiler**. GC is 5%. The rest is flat: 1,000 HTTP requests a second with JSON bodies, in code that is not compiled yet.

| JIT option; two failovers each, load average 42 to 53 | Cores in the first 12 s (JIT) | In a later 8 s |
|---|---|---|
| **Default** | 2.19, 2.27 (1.07, 1.16) | 0.55, 0.53 |
| C2's thresholds times 100 | 1.73, 2.36 (0.21, 0.23) | 0.89, 1.02 |
| C2 only for cryptography (`testing/benchmarks/metadata/c1-directives`) | 1.46, 1.50 (0.18, 0.19) | 0.73, 0.73 |
| The same with the changes below, on a later commit | 1.16, 1.20 (0.11, 0.16) | 0.48 |
| C1 only | Not run: in a throwaway loop, AES-GCM fell from 4,600 to 17 MB/s | |

The default stays. Without C2 the peak is a third lower but still over one core, and the failover is no faster (2.8 to 2.9 s against
2.6 to 2.8). The price is permanent: most steady cycles of the single leader thread took 5 to 25 ms in place of under 5.

Three changes remove work. The machine's load varied too much to time them one by one, so each figure is the share of the CPU samples
that the code had in a swap with a failover, which bounds the gain. With all three, the first 10 s took 1.40, 1.96 and 2.00 cores, with two versions.

| Change | Share before |
|---|---|
| A term's first scan of the bucket, which lists 123,000 files, waits 30 s. This moves the work, and does not remove it | 3.5% |
| A status reads each server's builds by table, and no longer scans all of them for each table | 2.3%; 81% of a status, afterwards 29% |
| A delta without builds reuses the previous list | 1.2% |
| Leases and version reports omit null and false fields | Part of the 10% of all JSON; not isolated |

So the goal is missed. What remains is to keep the followers' code compiled, or to make heartbeats fewer or binary. Neither was built.
An alternating comparison on a quiet machine gave no result: the restarted cluster was not steady within its timeout of 36 s, with either commit.
The simulated fleet's heap of 2 GB is the suspect. It now has 6 GB.
