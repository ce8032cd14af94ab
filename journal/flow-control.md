# Flow control with one copy per zone

With one group per zone, a slow disk gave a p99 of 246 ms and 5% packet loss 127 ms. Hedges stayed in the zone, and twelve
classes of penalties, spills and windows each handled one case. They are replaced by one cost function, one budget, a window per
server and a load signal. docs/client.md at `437a9b1` has the rules, and docs/performance.md at `437a9b1` the measurements.

The model was corrected first: its servers take turns among connections and run the real `CongestionDetector`. The figures below are
from that model unless they say otherwise. Rival designs were not compared on real processes.

| Change | Before | After |
|---|---|---|
| A batch that wakes checks all of its windows again, not only the one that woke it | Goodput of 100-key batches at 200%: 69% | 85% |
| Free failover only from a server that is silent and not congested; no hedge to a congested one | The same from 300 clients: 45% | 81% |
| A lookup that lost time in a zone prefers another | Zone cut off, 100 ms round trip: 0.3% failed | 0 |
| A ping tells a queue from a dead server | 16% extra requests after a pause of all servers | Under 9% |
| Shedding starts only after a call has failed; until then a retry may wait for its whole timeout | A burst of 0.8 s of work: 40% failed | 0; but sparse batches at 200% send 1.4 requests per key instead of 1.2 |
| Batches start in slices of 256 keys, with a window sized to the round trip (real processes, one run each) | Small-key p99 beside 10,000-key batches: 54 ms | 14 ms |
| Stalled reads count as congestion; hedges that win are refunded | | No gain shown: the one pair of real runs was too noisy |

Rejected by reasoning:

- Peak EWMA as the latency estimate. One outlier would move a sparse client's next lookups to another zone. The minimum of three round trips ignores it.
- A delay or a flag as the load signal. All clients would move at once, and overload the next server. A share converges.
- Degradation in the routing. The share reaches a client with its next lookup, and pings find a slow network. It was not built, so its gain is unknown.
- Large values in chunks on the shared connection. Socket buffers hold megabytes, and the copies would still run on both event loops.

Wrong guesses: that one median could define the normal latency (it follows a zone that is slow as a whole, so the lower of two is used), and that a short
wait limit costs nothing without overload (it refused bursts that would have ended in time).

Open: sparse clients with batches have no window that binds, so servers shed them, at about 75% goodput. Small keys beside 16 MiB values still have a p99 of
70 to 120 ms; the cause was not profiled. Without netem, `measure-tail` delays packets in a user-space process, which competes with the cluster for cores.

At 4,000 lookups/s per server, 2,001 clients still lost lookups (slow disk 16,264; kill 6,369). Without the 1 ms delay line, on a quieter host, they lost none, with p99 7.5 (no fault), 4.9 and 11.6 ms. So the delay line is the probable cause, which is not proven.
