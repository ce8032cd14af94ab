# A short disk stall failed new lookups after 450 ms (mostly fixed for busy clients)

**Found by** a model testing lookups (`lookups2-1`). The client of 0.3.0 fails too.

**How it showed.** The disks of all replicas stalled for 800 ms. Up to 293 of that second's 500 lookups failed with `UnavailableException`, although every server would have answered in time.

**Cause.** Hedges made every replica owe a reply, so after 450 ms all counted as unresponsive. The first ping went out only after 675 ms, which protects lookups in flight but not new ones.

**Fix.** A client that has started 32 lookups since its last answer pings the servers of its hedged lookups after 225 ms. In the model, clients with 100 to 3,000 lookups a second now fail none.

**Still open** for clients with about 50 lookups a second or fewer. These attempts failed in the model:

- Pinging only the first server of a hedged lookup still failed lookups with three servers in a zone, whether after one hedge or after two.
- Pinging from every client whose last answer was timely failed none in the stall. But with 2,001 clients on one link, the one-second dip failed 29% of the lookups instead of 20%, and a pause of 400 ms at least 2.5 times as many as before. It was undone.

**Cost.** A busy client sends each such server one ping per 225 ms of silence. The model's dip and pause fail exactly as many lookups as before (one seed).

**Tests.** `SharedStallTest.busyClientFailsNoLookupInADiskStall`. `sparseClientFailsNoLookupInADiskStall` is an expected failure.

## A queued duplicate failed its lookup

**Found by** a model that ran the report's script on 96963290. It still failed 606, 45, 0 and 26 lookups in four runs, all of them in the third or fourth stall. A model testing the client found the same (`client4-2`).

**Cause.** The model had no cache and only one stall. On real servers, earlier stalls shrink the send windows, and cached keys are answered during a stall, so other lookups count as lost and their duplicates wait at a full window.
Once the replicas that such a lookup had not tried were unresponsive, it failed as having no replica, although its first attempt was in flight at a responsive server. While it waited, it also caused no ping.

**Fix.** Such a lookup leaves the window and waits for its attempts, under the same rules as any other lookup in flight. The script then failed no lookup in six runs.
The script of `client4-2` had no `UnavailableException` in two runs of ten stalls. In the first three stalls of one, on an overloaded machine, 668 lookups failed with `OverloadedException`.
That was not traced. It began 234 ms into the first stall, before any server can count as unresponsive.

These are the failed lookups of the model in 60 stalls after pauses, with a tenth of the keys cached:

| Servers per zone, lookups a second | Before | With the fix | Also queueing no duplicate of a small lookup | Also pinging after a prompt answer |
|---|---|---|---|---|
| 1, 100 | 196 | 0 | 0 | 0 |
| 1, 500 | 1,515 | 0 | 0 | 0 |
| 3, 100 | 551 | 63 | 58 | 4 |
| 3, 500 | 757 | 11 | 1 | 3 |

Neither further rule was kept. The first gains little, and with a fiftieth of the keys cached the second failed 33 lookups at 500 a second, where the fix alone fails none.

**Still open.** Each cached answer restarts the count of 32 lookups that a ping needs, so a client with a few hundred lookups a second can still lose some.

**Cost.** If all servers are silent, such a lookup fails after about 790 ms, like others in flight, instead of 450 ms.

**Tests.** `SharedStallTest.queuedDuplicateFailsNoLookupInADiskStall`. `cachedAnswersSuppressNoPingInADiskStall` is an expected failure.

`congested-link`, at 30% of its default size on an overloaded machine, recovered in four of four runs. Its dip failed 604 to 4,642 lookups, against 1,232 and 4,697 without the fix, so it shows no difference.
