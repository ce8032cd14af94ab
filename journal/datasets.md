# Datasets and staged builds

**Problem.** A chain of lookups (cookie to person id, then person id to segments) returned another person's segments
while the two tables swapped one after the other: 900 to 70,000 chains per refresh at 2,100 chains/s, and every chain
when the second table was rejected. Each single answer was correct.

Only the chosen options were built. The others were rejected on the cases named.

## Where the dataset lives

| Option | Result |
|---|---|
| A barrier between the swaps of independent tables | Two life cycles to keep in step through failover, supersession, automatic rollback and restore, and numbers that a client cannot compare. |
| Dataset documents, dataset publish records and dataset leases | Every stored format needs a migration, and every reader of a table's publish records (patch base, `verify --version`, the start gate) must first find its dataset. |
| One life cycle object in the leader, stored and sent per table | Chosen. `DatasetVersion` owns the stage, outcome and expiry. Each table's document repeats them, and one ZooKeeper transaction writes all. Servers have no dataset logic, and a lone table's state loads unchanged. |

The bucket has no transaction, so a leader can die between the records of one version. Each record therefore names
the builds of all tables, and a restore completes the version from any one of them.

## Joining live tables

Tables at versions 7 and 3 are published again as 8. Sharing the client's minimum version at once would stop the second
table: the minimum is 7, and its only activated version is 3. Flipping all zones at once would send the clients of a zone
whose servers lack the lease to other zones. So the join is an ordinary swap, and the routing names the dataset only once
7 and 3 are retired. `SafetyRuleRemovalTest` shows that the simulation fails without that delay.

A table cannot leave. A client or a gateway's floor file may hold the dataset's minimum, which the table's own numbers
would have to stay above.

## A staged build in the routing

A separate list would need its own deltas, digests and assignment code in the server. The build is instead a routing entry
with a reserved version number and no lease. The first choice was 0, but a released client with no zone and no delivered
answer selects a staging version equal to its floor, which is 0. The number is -1.

## What the simulation found

- One seed in 30,000: a restore during a join, with two zones cut off, flipped a zone that covered only one table. The
  restorer took a version's dataset from its table, which names none until the join ends, and so split one version in two.
  Each version in the routing now names the dataset that issued it.
- Three seeds of 1,000 sent a lookup to another zone in a healthy cluster. The first guess was the forced flip of a
  rollback, and an exemption for it changed nothing. The model gave each table of one client its own copy of the routing,
  so one table raised the shared minimum while another had older readiness.
- Dropping a table whose build is corrupt lets the rest of the pending version go live. That was kept: the table is
  no longer part of any version.

After these fixes, 100,000 new seeds passed.

## Snapshot reads

A snapshot takes the version of its first answer, passes it as the minimum of the later lookups, and compares each answer with it.
So the dispatcher has no snapshot logic, and failover to a successor is just another flip. The gateway's exact version works
the same way.

Cost against two plain lookups of cached keys on loopback, three runs each of `testing/benchmarks/snapshot/measure-snapshot` on
an 8-core virtual machine:

| Design | Blocking, median latency | Asynchronous at saturation, client CPU per chain (plain: 3.1 to 5.2 us) |
|---|---|---|
| Composed futures, and the dataset's name decoded from the routing for each answer | +0.3 to 0.4% | +1.0 to 1.3 us (31 to 40%) |
| One result future, and the name cached (chosen; the two changes were not timed apart) | +0.2 to 0.5% | +0.6 to 0.9 us (16 to 22%) |

The first design differed by a few lines and was not kept as a commit. In a profile of the second, the hottest method is a
compare-and-set on references, probably because a chain still has four more futures. Checking the version inside the dispatcher's request would save two
of them; that was not built.
