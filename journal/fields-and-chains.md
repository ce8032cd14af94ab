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
