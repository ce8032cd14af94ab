# A client's work that grew with the fleet

## Problem
On 1,020 servers, one killed machine tripled the p99 in all zones, also in those that sent it no lookup ([where the time goes](where-the-time-goes.md)).
`FleetSizeBenchmark` runs the real connection pool of 45 clients on the queueing model, with 1,020 servers and 250 lookups/s each. It confirmed the suspect: any server's change of state rebuilt all endpoints, on the I/O thread.
A load process has 22 clients, so each change stopped its lookups for 25 to 50 ms. The maintenance also visited every endpoint six times, twice a second.

## Changes
The cells are the ranges of three alternating runs, in us of CPU time per client, on a busy machine.

| Work | Before | After | Change |
|---|---|---|---|
| The first change of a state | 1,421-2,337 | 256-394 | `EndpointDirectory` rebuilds only for a new topology. Otherwise it compares the servers by identity, and updates those that changed. |
| The fourth | 1,129-1,253 | 64-83 | The same |
| One maintenance | 243-424 | 49-79 | It visits only the active endpoints: those with a connection, an awaited reply or a fault. |

The active set is a bit set in the order of the endpoints, so the queueing model's runs did not change. A queue of active endpoints would have changed the order of its random choices.
While a whole group is blocked by a firewall, or a table has long values, every endpoint counts as active, since all of them may need a connection.

## One budget for connection attempts
With TCP, 2,000 clients made 36,000 attempts a second after a zone's loss, or 18 each. That is the rate of the bucket for unavailable servers, so most were reconnects to the dead zone.
There were two such buckets, and neither counted first connections, port probes or connections for lookups. `ConnectionBudget` now counts them all.
An attempt at a server that is known to be dead costs five tokens, and leaves a reserve, which keeps what the second bucket was for.

The model had 300 servers and 30 clients, and zone a was down for 20 s. One seed; no lookup failed.

| Fault | Attempts or pings per client and second: before; after | Cross-zone 12 s after the return: before; after |
|---|---|---|
| TCP, killed | 4.4; 0.9 | 0; 0 |
| TCP, cut off | 3.2; 0.6 | 16%; 0 |
| Datagrams, killed | 5.8; 2.2 | 0; 0 |
| Datagrams, cut off | 5.5; 2.0 | 0; 0 |

A lookup that needs a connection is charged, but never waits: failing it would save one handshake, and a client has at most one per server.
My first version also made the firewall check wait behind the pings of a silent group, which delayed the fallback by 5 s. `DatagramFaultTest` caught that.
A model reviewing the code then found that a dozen refusing servers could keep the bucket below its reserve, so that a group that had returned was never tried. Dead servers now get at least one attempt a second, in random order.

## Left as it is
- **A client whose `bootstrap` servers have all been replaced cannot start.** A library would need a writable file for the addresses. A DNS name for the servers avoids the case.
- **Repeated disk stalls of all replicas** fail lookups on both transports, for 1 of 6 seeds with TCP and 2 with datagrams. One lookup that every replica refuses starts five seconds of shedding, in which the next stalls fill the shrunken windows.
  Ending the shedding sooner is what the overload cases need not to happen.
