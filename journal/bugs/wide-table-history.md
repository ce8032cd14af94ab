# The history of a wide table stalled and crashed the leader

**Found by** three models, which tested the coordinator, the builders and access control (`coordinator-3`, `ingest-14`, `access-5`).

**How it showed.** With 16,000 columns, publishes slowed from 1 s to over 15 s, healthy zones were declared unreachable, and the leader ran out of heap near version 52.

**Cause.** Each of 250 versions kept every column's name twice, with statistics, and each change encoded them all. ZooKeeper also kept its last 500 transactions on the heap.

**Fix.** The record of a removed version has no statistics, and a digest in place of a long list of names. The record's constructor enforces that, so a stored history
shrinks version by version while it is parsed. A rollback takes the columns from a placed version of the same build, or from the manifest that it reads anyway.
The cache of transactions is limited to 32 MiB; `zookeeper.commitLogCount` ignores values below 500. Documents are streamed through gzip's fastest level.

Two related faults are fixed too. A rejection's message listed all columns twice, and the state kept it in up to 200 events. A new leader read 100 documents at once, which several wide tables could push past ZooKeeper's 64 MiB.

| Option for the names | Verdict, by reasoning |
|---|---|
| Keep them until the build is deleted | Rollbacks, and a dataset's carried tables, repeat one build in up to 250 versions |
| Clear them | A table without value columns looks the same, and a rollback by release 0.3.0 would lose them for good |
| A digest, for over 2,048 characters | Chosen. It needs no new field, and still compares exactly |

**Result.** With 16,000 columns and a 256 MB heap, versions 1 to 36 each took 0.6 to 1.1 s in the samples.

**Cost.** If a leader of release 0.3.0 rolls back to a removed version, the next publish is not compared with its statistics. For a wide table, that leader also needs `--force` for it.
A commit still encodes the columns of the changed tables' placed versions, usually two or three of each.

**Tests.** `WideTableScenarioTest`, `WideHistoryCodecTest` and `BoundedDatabaseTest`.
