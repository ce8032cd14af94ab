# Datagrams in the server

## Problem
A server had to answer encrypted datagrams with the same read path as its connections, and keep no state for a client that it could not rebuild from one packet.
`Connection` was at once the principal, the reply buffer and the fairness key.

## Design
- **One read path.** A `Requester` is a connection or one request datagram. Its fairness key is the connection or the ticket's session. Datagram requesters are pooled, and a loop holds one unsent reply in all.
- **Own system calls.** Netty 4.2's datagram channel has no `IP_PKTINFO`, no arrival time and no truncation flag. `recvmmsg` and `sendmmsg` through the existing `Libc` give all three. The `nio` transport binds each address instead.
- **A steering program.** With plain `SO_REUSEPORT`, a replay from another source port reaches a loop whose replay window has not seen it, a gateway's socket gets one loop, and another process of the same user can take a share of the port.
  Nine classic BPF instructions choose the socket from the ticket and the tag, which solves all three. The tag alone would put every ticket in every loop's cache, so a ticket gets four loops.
- **`PENDING` without a timer.** Waiting reads are in two intrusive lists, and the loop limits its wait to the first due time. A scheduled task would wake a sparse server once more per lookup.
- **Out-of-line values always go to TCP.** A packed value's length is known only after its read, so a datagram that read the extent could need a third read. A counting filter keeps the extent cache's lock off other lookups.

## Wrong guesses
- The congestion detector first got the kernel's arrival time. Then the requests that one pause had delayed could fill a whole interval, and raise the load signal.
  Starting each interval at its first read fixed that, but changes TCP's behaviour too. Four tests of the client's queueing model failed with it, of which two pass without it. So the detector gets the time at which the loop read the request, as on TCP.
  Timeouts and latency metrics use the arrival time. A queue in the socket buffer therefore shed no load, until it got [its own detector](cpu-overload.md).
- Port reservations locked a block by binding its first UDP port, which silently left that server on TCP.

## CPU per lookup
Microseconds of the whole process, with one loop, 200 clients, no pipelining and 30% absent keys: `bench server-cpu`, as in `SERVERS='flipstore-tls flipstore-udp' compare-peers`, but with 10 million and 20,000 keys.
Both transports ran alternately against one server, on three cores of a busy shared machine. Each figure is one run of 2.5 s.

| | 1,500/s | 15,000/s | Saturated |
|---|---|---|---|
| Cached, UDP | 100, 59, 50 | 24, 17, 18 | 6.0, 7.8, 6.3 |
| Cached, TLS | 102, 66, 73 | 23, 21, 20 | 10.8, 9.5, 10.9 |
| Uncached, UDP | 91, 66, 93 | 32, 31, 30 | 12.2, 10.0, 13.0 |
| Uncached, TLS | 81, 80, 82 | 30, 26, 26 | 15.8, 16.5, 17.1 |

**Datagrams clearly win only at saturation**, by 1.7 times cached and 1.4 times uncached. At real rates, these runs show no clear difference.
At 15,000/s the cold TLS generator was late (p50 2 to 3 ms, against at most 0.15 ms) and sent in bursts, which saves the server wake-ups.
An earlier single round had UDP ahead everywhere: 57, 18 and 5.9 against 84, 19 and 14.5 cached, and 82, 33 and 12.7 against 103, 39 and 18.1 uncached.

At real rates, the kernel takes 66 to 71% of the loop's time. Waking up is 21 to 27%, and notifying the virtual disk 18%. Java takes 24 to 30%.
A cached lookup makes three system calls: `epoll_pwait2`, `recvmmsg` and `sendmmsg`. A disk read adds `io_uring_enter` and a second wait, and used to add a second `io_uring_enter`, which is now skipped if the completion is already there. That gain is below the noise.

A lookup makes 3.8 KB of garbage. The profile points to the JDK's GCM objects and its key schedule, which runs twice per lookup because consecutive packets have different keys.

| Cached, 400 clients, three alternating runs | Saturated | 15,000/s |
|---|---|---|
| **One cipher per direction** | 6.0, 6.7, 6.9 | 20, 25, 22 |
| 4,096 ciphers per direction, by key | 6.8, 5.8, 5.8 | 25, 23, 25 |

The cache gains nothing at real rates, and would keep expired keys in memory, so it was not committed. Less garbage needs another AES-GCM than the JDK's.
