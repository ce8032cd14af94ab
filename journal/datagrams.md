# Lookups as datagrams

## The question for many machines
On 0.4.0, a start and the loss of a zone each failed over a tenth of the lookups on 300 servers ([where the time goes](where-the-time-goes.md)).
One machine cannot hold 2,000 clients and 300 servers with their real CPU shares. So: with datagrams, group health and the cheaper swap, do the start,
the swap and the loss of a zone still fail lookups at that size, how far is p99 from the UDP echo's, and how does the improved TCP client compare?

The answer is in [where the time goes](where-the-time-goes.md): 2,767 failed lookups with datagrams, and 3.9 million with TCP on the same commit and machines. So datagrams are the default.
That is one run of each, and native TLS was not tried. The server's side is in [its own entry](datagram-server.md).

## Format
- A datagram holds the frames of the TCP protocol, so both ends have one parser. The load signal and `GOAWAY` are frames too, and cost nothing while they do not apply.
- Replies carry neither the routing revision nor the remaining lease, which the design had. Errors carry the revision, and nothing would read the lease until the client has a cache.
- The counter is in the clear and authenticated. The client finds the request, and so the key, from it, and drops a stray packet without decrypting it.
- Whether a server accepts datagrams is a recorded fact in the routing. Discovering it would cost each client one late lookup per 0.4.0 server.

## What the queueing model changed
The model runs the real client with the real encryption. Its first run on datagrams failed 37 of 249 cases, 6 of them by passing a known issue.

| First design | What the model showed | Now |
|---|---|---|
| A congestion window of the socket's size, held for a round trip | It is a bandwidth-delay limit of 260 lookups. With a 300 ms round trip, 86% failed. A stopped server blocked the others. | A request holds the window for 2 ms at most, so it limits bursts and rate. |
| `PENDING` counts as a reply | It hid a server that runs 5 ms in every 105 from ejection. 2 to 3% of batches failed, on TCP too. | Two clocks: the wait for an answer steers lookups, and silence fails them. |
| A reply to any later request shows a loss | After a pause, that reply comes before the `PENDING` of earlier requests. Duplicates at 90% utilization raised failures from under 2% to 2.2%. | The server must also have been heard 35 ms after that reply. |
| Retransmit every lookup of a silent server | It gets several copies of each while it is merely stopped. | One lookup tests the server for all. |
| A TCP connect tells a closed port | Four packets from each of 2,001 sparse clients made a 250 ms pause of a link last 460 ms, and fail lookups. | Without other answers, one UDP packet must first draw an ICMP error. |
| Five seconds of silence count against the group | After a pause of all servers, 41% of lookups left their zone. | Only lost races and refused connections count. |
| A connection to each server that is silent for 10 s, to test for a firewall | A pause of all servers rebuilt the mesh. | Two such handshakes at a time. |
| One ping after a lost race | If the ping was lost too, the server stayed ejected for 500 ms: 1.25% crossed zones at 0.5% loss. At full size, pings were 3% of all requests. | Up to three pings. The first is immediate only after a recent loss. |
| A group that fails again returns twice as slowly | It did not help a mostly stopped zone, and 62 to 67% left a half-dead zone instead of 50%. | Removed. |

`PENDING` alone closed two known issues of stalled disks on both transports. Datagrams closed four of large clusters, which stay open with TCP.

Several limits of the model lie within its noise on both transports, so any change moves a few seeds across them. Goodput at twice the capacity, in batches of 100, is 0.886 to 0.945 with TCP and 0.894 to 0.956
with datagrams over 12 runs each, against a limit of 0.9. Batches of 2,000 behind a mostly stopped zone failed for 4 of 12 seeds with TCP, and for 1 of 12 with datagrams.

## Group health
Three failed servers with no reply in between mark their group as down. In the model, a client of 100 paused servers sends them under 15 lookups in all, and p99 stays under 2 ms.
With half of a zone dead, one ping left the live half unused for up to 500 ms at a time, so four are sent when the group goes down.
Its share of the full-size result was not measured by itself. The TCP run has it, and still made 29,000 connection attempts a second after a zone's loss, against 50,000 on 0.4.0.
The budget for connection attempts is still two buckets of 20 a second, and a lookup that needs a connection bypasses it.

## Found afterwards
- A model reviewing the datagrams found that a token revoked within a second of its rotation failed lookups, and that a killed process keeps its listener for 20 to 50 ms, so that a probe found it alive. Both are fixed ([review](datagram-review.md)).
- With 2,001 cold clients, nine cold servers and no TLS on four cores, 74% and 52% of lookups failed in the first 20 and 30 s. TCP failed 6% and 0.4.0 8%, in one run each. Without TLS, only datagrams pay for encryption, and they need
  two more handshakes per client than the bootstrap. Stack traces of failures took 12% of the client's time, and are gone. The rest is not explained.

## The second question for many machines
Since ce00b333 the swap's last downloads move, a pause raises no load signal, servers warm up differently, and the bucket has a new retry policy. What do these change at full size,
and does a zone whose servers are cut off, so that no port is refused, fail any lookup?

Its answer is the last section of [where the time goes](where-the-time-goes.md).

## A link that datagrams fill
The model's shared link is sized for TCP, so datagrams fill only 53% of it. The review filled it to 80%. After a pause of 400 ms, 2,001 sparse clients then never recovered: 7% of their lookups failed for 20 s.
Once the queue passed 450 ms, every client pinged each silent server, and counted replies to earlier requests as proof that a port probe was harmless. Pings now wait for a silence that the last round trip cannot explain,
and only a reply to a later request counts. Failures end within 5 s.

A pause of 250 ms still fails 0.3% of the lookups in the next 8 s, where TCP at the same utilization fails none. Datagrams send 5,000 hedges where TCP sends 4,000, and each client one UDP probe of a port.
Without that probe, an idle client's first lookup for a key without replicas would take about 790 ms to fail, so it stays.

## A restore
The promise check `restore-after-drop` failed four lookups of a gateway. A restore replaces all ticket keys, and the gateway's one renewal a minute had apparently reached a server that still had the old ones.
Four hints then move a server to TCP, but a sequential caller sent too few requests to get them before the servers counted as unresponsive. A hint is now followed by a ping while a lookup waits.
Such a client stays on TCP until its next renewal, up to a minute later. At full size that may open many connections, which was not measured.

## One quiet machine
`run-scenario faults-sparse tls=true client_settings=bootstrap_timeout=120s generations=2 warm_up=25 'steps=wait:20 swap kill:10'` on 32 idle cores, alternating. Each commit used its own runner and client.
The figures are p90 / p99 in ms of the worst window and zone.

| Commit | Echo | Steady | Swap | Server killed | Failed |
|---|---|---|---|---|---|
| e95a4f1a, with 7% steal time | 0.57 / 2.2 | 3.1 / 8.8 | 220 / 676 | 39 / 188 | 105,467, nearly all in the warm-up |
| e95a4f1a | 0.38 / 1.9 | 2.1 / 4.5 | 136 / 520 | 35 / 266 | 741 |
| e95a4f1a | 0.39 / 2.1 | 2.3 / 4.6 | 138 / 457 | 27 / 196 | 233 |
| 5deed7d9 | 0.41 / 2.8 | 2.0 / 4.2 | 2.9 / 73 | 7.4 / 57 | 0 |
| 5deed7d9 | 0.39 / 2.1 | 2.0 / 4.6 | 3.7 / 75 | 11 / 81 | 0 |
| 5deed7d9 | 0.41 / 2.8 | 2.1 / 4.2 | 4.4 / 50 | 7.7 / 62 | 0 |

The goal of 2 / 5 ms is missed in the swap and the kill. The swap's p99 comes from its first window in each run, and the others had 5 to 12 ms. The swap took 23 to 25 s, against 18 to 22.
The generator was saturated in those two periods of e95a4f1a, and in none of 5deed7d9.

## What TCP still needs
The mesh's code was to go if TCP met its tests without it. It does not. In the model with 336 servers per zone, a zone that is cut off fails no lookup with the background connections, and 92% without them.
With two groups per zone, a client has at most 150 connections with fallback groups, and 221 without. Both stay, for blocked UDP and for values of over 1 KiB.
BoringSSL makes a server's handshake 2.5 times cheaper and a message no cheaper ([measured earlier](overload-and-handshakes.md)). TCP also fails in steady state at full size, where the kernel's third packet is the cost, so it was not integrated.
