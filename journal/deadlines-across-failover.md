# Swap deadlines across a coordinator failover

**Problem.** No lease on version N may outlast the deadline of N+1. The leader that commits N+1 knows that time
on its monotonic clock. Its successor has another clock and cannot tell how long there was no leader, and wall
clocks may jump.

| Option | Result |
|---|---|
| Store the wall-clock time of the publish | Not built. A backward jump extends the old version's life by the size of the jump. |
| Store elapsed time with every write | Not built. It misses the leaderless gap, which is unbounded, and errs on the unsafe side. |
| Forget the deadline at failover | Simulated by removing `Expiry.markInherited`: P3 fails within the first 11 seeds. |
| Treat every inherited deadline as passed | Not built. Safe, but each failover would roll back every pending swap. |
| Use the leases that servers hold as witnesses | Chosen. No P3 violation in 200,000 seeds. With three failovers and three 10-hour clock jumps, the automatic rollback still comes between minutes 28 and 29. |

Every lease ends before the true expiry, so each one is a lower bound for it. Nothing has to be stored, and it
works even if the old leader died before any server heard of the publish.

**Details that mattered.**
- "Arrival time plus remaining time" is not a lower bound: the heartbeat may have been delayed, or the leader
  paused. The leader needs a time known to precede the sending. If a heartbeat carries a routing revision that
  only this leader's previous response can have delivered, the arrival of the previous heartbeat is such a time.
  Each failover therefore shortens the deadline by about one heartbeat interval.
- A response replaces all of a server's leases, so the first response would destroy the evidence. It returns the
  remaining time that the server reported.
- One bound was not enough. The first version also forced flips at the lower bound. With no witness that bound is
  "already passed", and the simulation showed zones flipped away from servers that still held leases (2 of 6
  violations in one batch of 37,000 seeds). Leases and automatic rollback use the lower bound; forced flips use a
  separate estimate that errs late. That estimate first came from leases too, and was early after two failovers; it
  now comes from the download deadlines that servers report.

**Cost.** If every server restarts and the leader changes during one swap, no witness is left and an unfinished
swap is rolled back at once. Servers could store their leases with the kernel's boot id to narrow this case; that
was not built.
