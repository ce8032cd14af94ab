# When to repeat a slow server's downloads

**Problem.** A swap on 30 machines with no fault moved 349 GB where the replicas needed 304. Healthy virtual machines differ by a factor
of 2 or more, and a server under half of its zone's median had all of its remaining partitions assigned to a second server. Both
downloaded them in the same order, and the rebalancer later moved the winners' extra partitions back. Pacing by measured latency widens the spread.
A moved partition also loses the base of its patch.

| Option | Result |
|---|---|
| Never repeat unless the deadline is at risk | Rejected: a server at 5% of the median would stretch a one-minute swap to twenty |
| Let the second server work from the end of the list | Not built: it saves the duplicates, but not the later rebalancing |
| Repeat under an eighth of the median, or under half when the rest would take over a quarter of the deadline | Chosen |

In the simulation, with every fourth server at 30% of the others' rate, the old rule downloaded 23% more than needed, and the new one
under 2% more. The cost is that such a swap now lasts as long as its slowest healthy server.
