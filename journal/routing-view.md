# A client's view of the routing

## Problem

Clients received the servers' copy of the routing. Most of a swap's changes to it are the readiness of single replicas, which only servers use, to find peers.
Each new version also repeated its placement, although it inherits it. All 2,000 clients decode these at the same moment, from two sources, while the machines are short of CPU.
The decoding is not on the I/O thread but on one thread per JVM, so it competes for cores, and in a JVM with many clients their updates queue.
A token for one table also saw the names and versions of all tables.

## Measurement

`RoutingViewBenchmark`, in testing/simulation, runs the real reconciler over simulated servers: 20 tables of 2,048 partitions in six copies, 1 GiB per server, and the third swap, of 81 or 89 s.
It records the updates of one source, and decodes them in a new JVM. "Full" is the format and decoder of 0.4.0. Times are the decoding thread's CPU time, as the range of three alternating runs
on a busy machine. They leave out the JIT's threads, TLS and the network. The cold start includes loading Netty's buffers.

| Servers | Client | Start | Swap | Pushes (over 100 bytes) | Swap, cold JVM | Longest push, cold | Swap, warm | Median push, warm | Start, warm |
|---|---|---|---|---|---|---|---|---|---|
| 300 | Full | 1,132 KB | 2,317 KB | 76 (74) | 74-87 ms | 19-28 ms | 10.7-13.1 ms | 115-138 us | 4.1-4.9 ms |
| 300 | **View** | 573 KB | **16.5 KB** | 76 (58) | 11-12 ms | 2.1-2.5 ms | 0.41-0.42 ms | 4 us | 2.8-3.1 ms |
| 300 | View of one table | 40 KB | 3.0 KB | 76 (4) | 8-9 ms | 0.6-0.7 ms | 0.27-0.30 ms | 3 us | 0.2 ms |
| 1,020 | Full | 1,236 KB | 2,964 KB | 82 (80) | 59-92 ms | 18-28 ms | 10.3-12.9 ms | 104-119 us | 3.5-4.5 ms |
| 1,020 | **View** | 639 KB | **17.0 KB** | 82 (62) | 10-14 ms | 1.7-2.5 ms | 0.46-0.49 ms | 4 us | 2.5-2.8 ms |
| 1,020 | View of one table | 70 KB | 3.3 KB | 82 (5) | 9-15 ms | 0.8-1.4 ms | 0.28-0.40 ms | 3-5 us | 0.7 ms |

A cold start took 109 to 206 ms in every row, with no difference beyond the noise. A cold JVM's median push takes 110 to 140 us, against 400 to 670. Deriving and encoding the views cost a server 58 to 96 ms per swap, off its lookup loops.
The number of pushes did not fall in this benchmark, whose heartbeats are a second apart: a push without a change is the keep-alive that the source would send anyway.

On six real servers with TLS, two pushes of 256 partitions sent one connection 26,298 bytes in 66 frames as the full routing, and 2,456 bytes in 31 frames as a view. That is one run.
No lookup latency was measured for this change by itself.

## Options

| Question | Options | Choice |
|---|---|---|
| Which tables | All that the token may read; or those used, on first use | All. A table costs 0.7 KB per swap, and 28 KB and 0.15 ms once, at the start. Subscribing on first use would save that, but add a round trip and a download to a first lookup, fail it while the sources are unreachable, and need a rule for P2. It was not built: the rows for one table are its best case |
| Readiness of a downloading version | From its announcement (030d4ea6); or from its activation | From the activation. I expected the announcement to be near the end of the download, but it comes when *one* copy of six is complete: 236 KB per swap at 300 servers, against 16.5 |
| Placement of a downloading version | None; or all replicas, as ready | All. A sidecar with a stored floor, or a client whose server's lease has expired, may ask for the version before its view shows more. An inherited placement takes one byte |
| What names a delta's base | The connection's last push; digests in `SUBSCRIBE`; the leader's revision | The revision, with a step for each of the leader's. With the other two, a client that changes sources during a repair holds placements that the new source never saw, and downloads them all |
| A server's history | Views; or encoded steps, with one piece per table | Steps. They are bounded in bytes, and a token's update is a concatenation of pieces, so nothing is encoded per token |
| The second source | Revisions only; or small updates too | Updates of up to 1,200 bytes, which fit in the packet that would offer them. The client drops a copy after reading its header. Larger ones are fetched from the first source that offers them |

A client reads a downloading version only after the leases on its predecessor have expired without a coordinator. Servers then ignore turns and continue to download, so the readiness of half an hour earlier is a poor hint.
If their downloads have stalled too, a lookup may now try replicas that lack the file before one that has it.

A placement is named by its index among those that the client holds, and a derived one carries a CRC32C. A mismatch makes the client ask for a snapshot.

A profile of 667 clients in one JVM had 14% of its Java samples in the sorted maps of the routing. Each lookup searched one for its zone's active version, which `TableView` now keeps.
With 667 views of 20 tables, selecting a version took 195 to 209 ns before and 153 to 160 ns after.

## Tables that a token may not read

A view names the token's rights, so the client still tells an unknown table from a forbidden one. A table outside the rights is forbidden whether or not it exists.
A change of rights brings a snapshot at the same revision, since an idle cluster issues no new one. A sidecar recovers the floor of a table when it becomes visible.
Error replies have no text, and name a successor only to a token that may read the table.

Clients of 0.4.0 cannot be given a filtered routing: bugs/routing-names-all-tables.md has the reasons. Two more ways were considered, and not built.

- Sending each changed table whole would make deltas apply whatever the client holds, but costs such clients about three times their present bytes. A new right would still wait for the table's next change.
- Filtering only once every server is upgraded avoids the deltas of 0.4.0 servers, but not the first problem. The secrecy would also lapse silently while an old server is registered.

So `hide_unreadable_tables` refuses them, and refuses the metrics, which name the tables too. It is off by default, because the documented setup of 0.4.0 uses limited tokens.
The metrics are refused and not filtered, since a Prometheus with the wrong token should report a target as down, and not lose its per-table alerts silently.

A gateway of each release was run against a TLS cluster of the other through a swap and a change of its token, with no failed lookup. With the setting, the old gateway reported the server's message.
