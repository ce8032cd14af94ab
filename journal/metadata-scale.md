# Metadata at the partition counts of 20 TB

## Problem

200 tables of 2,048 partitions, in three versions and six copies, are 7.4 million replicas. On synthetic state of that size the
leader took 3.6 s to encode its state, the routing exceeded the 16 MiB frame, and a snapshot held a lookup loop for 26 to 140 ms.

## Routing that can gain fields

Replacing the positional codec with tagged fields would have broken every deployed client. The released reader ignores bytes after
an update, so the fields went into a trailer instead. They stay encoded, which lets a server relay fields that it does not know.

## What changed

These landed together in 9ff6d65 and were not timed one by one. The gains are arithmetic.

| Change | Before | After |
|---|---|---|
| Replica lists stay in their wire encoding, shared by a table's equal versions | About 70 bytes per partition | 10 to 19 |
| The leader keeps arrays, and an object only for a partition in a handover | Over 100 bytes per replica | About 20 |
| One binary document per group's copy | A repair rewrote gzip JSON of every copy and size | 2 to 4 KB per build |
| Heartbeats carry changed builds only | Every held partition, as JSON | None when settled |
| Large pushes are offered, then sent in 32 KiB fragments | Up to 12 downloads per start, 16 MiB at most | One, of any size |

Encoding a version as a delta from its sibling would shrink snapshots two to three times, but needs a second layout. Not built.

## What the runs found

- **Overload fed itself.** 1,002 server processes on five 8-core, 32 GiB machines did not finish the first publish of 20 tables. The
  hosts ran out of CPU, then of memory. In four minutes the leader saw 8,659 timeouts and logged 38,522 reassignments, each a routing
  change for every server and more downloads. A zone in which many servers time out now keeps its assignments. That is tested in the
  simulation; the run was not repeated.
- **Long ticks.** With 200 tables on 30 servers, stragglers caused tens of thousands of handovers, and 16 ticks of one swap took over
  2 s. No profile caught one. Handovers and moves per tick are now bounded; ticks of 0.25 to 2 s remain just after a failover.
- **The leader's CPU is not mostly decisions.** While 200 tables were published, its own thread used 0.22 cores, and its other
  threads 0.9, most of it for one HEAD request per partition.
- The first swap was refused, because builders on several hosts had finished generation 2 before generation 1.

## Three versions

20 tables of 2,048 partitions ran in three versions on 30 real servers; docs/reference/performance.md has the figures. 341,451 answers were checked
through four failovers, and none was wrong or failed. All nine other servers of a killed server's group downloaded 6.3 to 8.0 MB each of its files.
200 tables of that partition count in three versions are 5 million files, and were not run.

- **A client's start does not depend on the metadata.** It took 1.1 to 1.3 s with 2 tables of 16 partitions, and 1.2 to 1.4 s with 41,000 partitions.
  The JVM loads about 2,600 classes, with a flat profile, and the warm-up runs for up to 300 ms. An AOT cache gives 0.7 s, but only the application can create one.
- **Commits over 50 ms** occurred only while downloads kept the coordinators' machine busy: 18 of 1,930, against none of 130 in three failovers without a swap.
  The cause is not isolated. Encoding is not it: `commitState` had 3% of the leader thread's samples. G1 paused coordinators for up to 50 ms, which is its configured target.

## 200 tables

`PARTITIONS=256 measure-metadata prepare DIR 200 30 1 2 127.0.0.1` ran once, on the code of 7edcd36a. All processes shared four pinned cores of a busy machine. That is 51,200 partitions in each version.
The builder would choose 2,048 partitions for each table of 100 GB, which is eight times as many, and that was not run. No lookups ran, so no answer was checked.

| Measure | 30 real servers, one version | 30 simulated servers, two and three versions |
|---|---|---|
| First answer after a kill of the leader | 1.6 and 2.1 s; 3.3 s after a pause | 2.4 to 3.0 s in four kills, one of them in a swap |
| The new leader's cores in the first 10 s (JIT) | 1.0 to 1.4 (0.5 to 0.7) | 1.8 (0.9); 2.5 (0.9) in the swap |
| Commits over 50 ms: steady; after failovers | 0 of 49; 3 of 135 | 0 of 59; 3 of 97 |
| The same while all tables were published or staged | 804 of 1,847 | 10 of 2,440 |
| The leader's steady cores; its live heap | 0.09; 32 MB | 0.2; 32 and 55 MB |
| Start of a client; with an AOT cache | 0.9 to 1.4 s; 0.5 to 0.6 s | |

The real servers' first publish overloaded the four cores: up to 88 threads were runnable on the machine, and whole zones timed out repeatedly. It still finished, in 600 s. The simulated servers replaced them for the later swaps, which took 65 s with a failover and 44 s.

**Commits over 50 ms follow the contention for cores.** I had suspected fsync. Flight recordings of the new leader and one follower during the swap with a failover show none over 25 ms.
The leader's collector paused for over 50 ms 13 times, for up to 117 ms, but neither of the two waits for ZooKeeper of over 50 ms overlapped such a pause. That leaves the scheduling of threads and the followers' pauses,
which were not separated. Coordinators with cores of their own were not measured.

**The leader's cores in a swap** are the JIT's, as in leader-loop.md, and the publish checks'. A third of its Java samples were the `HEAD` request for each partition, and over half were calls to the bucket. The reconciler's thread had 27%.
Nothing was changed: leader-loop.md has the rejected JIT options, and publish-checks.md the option that removes those requests.
