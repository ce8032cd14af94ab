# Gateway: version order and cost

## The client's floor is not enough
HTTP and RESP reply in request order. A reply of version 4 can wait behind a retried lookup that returns version 5, and would
then be written after it. So the gateway checks the floor again when it writes, and repeats the lookups below it. A version
above the floor waits for one fsync, once per table and flip. Saving the floor in the background was rejected: a crash between
delivery and the write would allow a regression.

The same repeat bounds memory. A caller can pipeline 1,000 lookups of 16 MiB values and read nothing, so values beyond 4 MiB
per connection are discarded and looked up again in their turn.

## The floor file is not enough either

The promise check restarted a gateway with an old and then an empty data directory, in a cut-off zone that still served the
previous version: 877 answers went backward. Like any client, the gateway had accepted stale routing after one second.

- Waiting only if the file is missing leaves the old file, which looks like an intact one.
- Fresh routing alone is too weak: a token or a failover may have delivered a version that only another zone has activated.
- Chosen: every start waits for routing that is known to be complete, and starts from the highest activated version. The
  costs are that a gateway restarted between two flips serves the canary version, and that one restarted in a cut-off zone
  stays unready even with an intact disk.

## Sidecar and shared tier
Floors on one disk order only the callers of that gateway. Sharing floors between gateways would need a quorum on the lookup
path. So `gateway.shared` moves the floor to the caller, as a version token. It is off by default because plain `GET` carries no
token.

## Codecs
Netty decodes RESP, but has no RESP3, which current clients request; replies use a small writer of our own. Its bulk string
aggregator would buffer far more than a key, so commands are assembled under our own limits.

Two surprises in Netty 4.2.20, both found by tests:
- `HttpServerCodec` closes a connection at 128 pipelined requests. The limit is lifted; the reply queue pauses reads instead.
- After a caller half-closes, a write that fills the socket buffer can fail with `epoll_ctl: No such file or directory`
  (13 of 40 runs with 10 MiB of replies). The connection closes, so the caller sees a truncated stream and no wrong
  answer. Not worked around; docs/gateway.md states it.

## Cost
Callers' and servers' sockets share one event loop, so a lookup never changes threads. Goals were 100,000 pipelined lookups per
CPU-second and 0.2 ms added at p99. In the two undisturbed runs of `deploy/measure-client` (commit fac6b7c):

| | Lookups per CPU-second | Added at p50, ms | Added at p99, ms |
|---|---|---|---|
| RESP | 295,000; 275,000 | 0.17; 0.14 | 0.42; 0.22 |
| HTTP | 174,000; 176,000 | 0.19; 0.17 | 0.34; 0.52 |

The latency goal is missed. Processing takes 3 to 6 µs of the added time at saturation; we attribute most of the rest to two
more socket hops and two wake-ups of the gateway's thread on a virtual machine. Busy polling would avoid the wake-ups, at a
whole core on every application host, and was not built.
