# What delayed small lookups at a gateway

`measure-gateway-stalls` sends 1,000 small lookups/s to a gateway without TLS, timed from their intended send times. The gateways before (`5209301`)
and after (`7c3bb46`) ran against one cluster on an otherwise idle 32-core virtual machine, in two runs. With no large reader, their p99 was 3.3 to 3.5 ms before and 4.5 to 5.1 ms after; that difference was not examined.

## Large replies

A 16 MB value was copied to the socket in one piece, and the JSON of a batch was encoded on the event loop.

| p99 in ms, beside | Before | After | Change |
|---|---|---|---|
| A Redis reader of 16 MB values | 77, 12.0, 23.0, 16.5 | 6.1, 5.6, 10.0, 7.8 | One 128 KiB slice per cycle of the loop |
| An HTTP reader | 15.4, 12.5, 16.4, 13.9 | 5.2, 3.2, 9.5, 15.9 | The same |
| An HTTP batch with that value | 457, 565, 823, 627 | 4.3, 3.5, 6.1, 4.5 | That, and encoding on another thread |
| 20 readers that never read | 424, 84 | 5.2, 4.6 | Slices are copied only when the socket takes them |

Netty's `ChunkedWriteHandler` was not used: it writes for as long as the channel is writable, which with a fast local reader is the whole value.

Unsent values now stay on the heap, where running out ends the process. So connections that take no slice for 250 ms share a quarter of the heap, and the one that
stalled first is closed when they exceed it.

## The first lookup after a flip

A version must be durable in the floor file before an answer from it is delivered, and the first such answer waited for that write.

- Saving in the background weakens P2 after a power loss. The start-up rule recovers most floors from the routing, but not a successor that was read after a lease expired, once `override-leases` has revived its predecessor.
- Saving a version while it downloads would leave a restarted gateway with a floor that no server answers yet.
- Chosen: when a routing update activates a version, the gateway saves the floor first, and lookups use the previous routing meanwhile. It waits at most 100 ms,
  so a hung disk cannot keep failures out of the routing. The check before delivery is unchanged, and covers the slow case.

The first lookup of each of ten versions took 3.3 to 5.4 ms before. Afterwards nine took 0.4 to 1.2 ms and one took 5.5 ms; the median of all lookups is 0.3 ms.
The first lookup that a gateway ever makes in a table still waits for the write, because floors are saved only for tables that callers read.
