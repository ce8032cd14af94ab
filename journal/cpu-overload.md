# The load signal under a shortage of CPU time

## Problem
The signal was wrong in both directions.

- **It missed a real overload.** It came only from the disk's queue. A server with cached keys and too little CPU time let its socket buffer fill, answered lookups that had already timed out, and asked for nothing.
  On 1,020 servers those buffers dropped 14,000 datagrams a second.
- **It reported overloads that did not exist.** A read counts as finished when the loop sees it, so a descheduled loop looked like a slow disk. At full size, 7% of the lookups followed the signal to another zone while the disks were idle.

Both need the same distinction. After a stall a queue empties as soon as the server runs, and under overload it does not.

## Design
| Queue | It is congested if | Class |
|---|---|---|
| The socket | For two intervals of 25 ms and 64 packets, every packet waited 5 ms, the socket was never empty, and the wait fell by less than a quarter of the elapsed time | `BacklogDetector` |
| The disk | As before, even the fastest read of an interval was slow. Now a read's latency excludes the loop's last gap of over 1 ms, and an interval in which the queue emptied is not congested | `ReadScheduler`, `CongestionDetector` |

While the socket's backlog lasts, packets older than 50 ms are dropped before decryption. `OVERLOADED` would cost as much as a cached answer. A lookup whose own timeout has passed is decrypted, but gets no search and no reply.

| Option | Why not |
|---|---|
| The arrival time as the disk detector's input | Tried in [datagram-server.md](datagram-server.md): one pause fills an interval |
| The minimum wait of an interval alone, as in CoDel | Not run. At 60% load, a pause of 1 s leaves every packet late for 1.5 s |
| The loop's utilization, or steal time | Not run. A loop at 95% has no queue, and one with 60% steal time may have plenty of capacity |

## Stalls
Two old and two new servers ran together, each with 1,500 lookups/s, half of them uncached. All were stopped and continued for exponentially distributed times, for 12 s in each row.
The figure is the mean share that the replies asked clients to send elsewhere. The generator ignored it.

| Mean run; stall | Old | New |
|---|---|---|
| No stall | 0; 0 | 0; 0 |
| 4; 4 ms | 1.7%; 1.3% | 0; 0 |
| 10; 20 ms | 2.8%; 2.7% | 0.24%; 0 |
| 3; 10 ms | 4.1%; 3.6% | 0; 0 |
| The first 15 s after a start, on two cores | 5.4%; 2.2% | 0; 0 |

## Overload
`run-scenario overload-cpu` overloads all three replicas, so only the shedding can help. The host's steal time later rose to 53%, and only one run of each is usable.

| Load | Goodput, old; new | p50 in the following seconds, old; new | Failed in those seconds |
|---|---|---|---|
| 200% | 114% of 5,622/s; 100% of 6,824/s | 3.0; 1.3 ms | 0; 0 |
| 300% | 71% of 8,280/s; 93% of 8,298/s | 68; 1.8 ms | 0; 0 |

In the run with that steal time, the new server had 77% at 200%, and 5 lookups failed afterwards.
With one slow replica of four and 20 clients, three quarters of the lookups crossed zones with both versions, and none failed. The client's ejection had already covered that case.

## Connections
A connection's lookups have no arrival time, so a server with only TCP clients raised no signal. `SO_TIMESTAMP` needs `recvmsg`, which Netty's stream channels do not call.
But a cycle of the loop reads every ready connection, so its duration is the wait of what arrives meanwhile. `ConnectionBacklog` passes one duration per cycle to the same detector.
After a pause the cycles shrink by the load's share of the capacity, which is the drain rate that the detector already accepts. One sample per lookup would make a single long cycle look like a standing queue.
A cycle without a lookup, or a wait of a quarter of the next cycle, ends the backlog, so periodic large batches raise nothing. No lookup is dropped, since that would need its decryption and a reply.

One of two replicas ran interpreted, with 800 lookups of a generator that ignores the signal in flight and a median of 41 to 71 ms. Two alternating runs:

| | Old | New |
|---|---|---|
| Replies with `LOAD`, of 40 on another connection; the highest share | 0; 0 | 40 and 40; 0.83 and 0.90 |
| p99 of ten real TCP clients at 500 lookups/s, ms | 9.8; 11.5 | 6.6; 8.8 |

The clients' ejection already avoided most of that replica, and the second row is within the machine's noise.

## What remains
- Datagrams of the `nio` transport have no arrival time, and raise no signal for CPU time.
- A client learns the share from a reply, and it falls by 0.5 a second. So a client that asks a server once a second follows at most half of it.
- The client's queueing model uses `CongestionDetector` without the two new bounds, and has no `BacklogDetector`.
