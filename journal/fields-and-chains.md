# Fields and chains

## Problem
A caller that wanted three fields of 100 rows of 20 columns had to fetch and parse every row. From Python that took 16 ms, against 3.2 ms for `HMGET` on Valkey.
A caller outside Java also had to write its own retry loop for a chain of lookups in one version.

## Where to select the fields
| Option | Objection |
|---|---|
| In the gateway only | Servers would still send 416 bytes for 55, and a row of over 1,100 bytes would leave the datagram path. |
| In the decoder, by skipping contexts | It would need a second implementation for format 1, raw values and the record cache. |
| **On the decoded value, in the server** | It scans the whole row. |

A projection copies the selected members as they are stored, so it is never longer than its value and is computed in place. It is also its own projection.
The client therefore projects every answer, and needs no reply flag and no knowledge of the server: one of release 0.4.0, a value of over 64 KiB and a selection too long for a frame all give the same result.
The projection of a value that is no object is empty, which no object's is, and each interface turns that into its error.

The client's cache keys an answer by its selection too. Caching whole values and projecting them on each hit would share more entries, but the first lookup of a hot key would have to ask for the whole value before the key is known to be hot.

## Chains
A chain is one read of the gateway, whose lookups follow each other as their answers arrive. Making each link a read of its own was simpler, but the reply queue starts dependent work only for its first reply,
so a pipeline of 100 chains would have taken 100 round trips for each link. A link that answers from a newer version restarts the chain there, within the request's timeout.
Servers do not follow chains, because the next key is nearly always on another server.

## Three fields of 100 rows from Python
A local cluster of two servers and a gateway holds a million rows of 20 columns, and Valkey 9.1 holds 200,000 of them as hashes. redis-py 8.1 with hiredis reads 100 random ones of those, and every answer is checked.
All processes share three cores of a machine that other builds were using. The cases alternate in rounds of 400 calls; these are the ranges of the last four of seven rounds, in milliseconds.

| | Median | p99 |
|---|---|---|
| Valkey, a pipeline of `HMGET` | 2.3-2.8 | 3.4-4.1 |
| Flipstore, the same | 3.4-3.7 | 5.6-8.5 |
| Valkey, in `MULTI` | 2.3-2.7 | 3.5-3.9 |
| Flipstore, the same | 3.2-3.6 | 6.5-7.9 |
| Flipstore, an HTTP batch with `fields` | 3.4-4.0 | 6.1-8.0 |
| Flipstore, `MGET` of whole rows and `json.loads` | 3.5-4.0 | 6.1-8.6 |

That is 1.3 to 1.5 times Valkey's median, so the goal is missed. In the first round, while the gateway was still being compiled, the pipeline took 5.5 ms.
A call costs the gateway 1.4 ms of CPU and each server 0.8 ms, on the cores that Python needs too, and whole rows cost the same: the time is that of 100 lookups over a second hop, and a profile of the gateway had no method above 5%.
While a third of the lookups went to the disk, the pipeline's median was 3.6 to 5.2 ms.
I had expected parsing whole rows to explain the 16 ms, but it adds little here. That figure was not measured again on release 0.4.0, so the gain of this change is the bytes, 416 against about 50 for each row, and not a measured time.
