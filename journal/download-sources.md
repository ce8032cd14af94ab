# Blob store or peers

Problem: six replicas need each file, and any source can stall, trickle, truncate or corrupt it.

## Choosing a source

Failures are remembered twice. A penalty per source (5 s, doubling to 60 s) keeps a stalled blob store from
costing one timeout per file. It is not enough alone: a success with another file clears it, so one corrupt
object would be fetched forever. Each file therefore also counts its own failures, and that count ranks first.

A trickle is judged by the time spent blocked on the source, not by elapsed time. Otherwise a small budget
shared by several downloads would look like a slow source.

Only whole files have a checksum in the manifest, so a corrupt download starts again and the last source takes
the blame. Checking each block's CRC while downloading would save that copy, but ties transfers to the file format.

## Preferring peers

Three zones, two groups each, 12 servers on one busy machine, TLS, one 406 MB build of 48 partitions,
`server.transfer_rate=40MB`, `server.prefer_peers=true`. Servers then download in random order, so that groups
which transfer at the same time have files for each other.

| Run | Received | From the blob store |
|---|---|---|
| 1 | 2,434 MB | 634 MB (26%) |
| 2 | 2,434 MB | 642 MB (26%) |
| 3 | 2,434 MB | 592 MB (24%) |

The minimum is 17%; with the default it is 100%. The cost: uploads share the budget, so a downloading server
averaged 23 MB/s of its 40; the only in-zone peer is in the group that is answering lookups; and other peers are
in other zones. So the setting is off unless the blob store is the bottleneck.
