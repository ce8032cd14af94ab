# Batches of thousands of keys can fail while their zone is silent (partly fixed)

**Found by** a model that ran `OverloadTest` with a new seed, 23. It was not tried on real processes. All counts below are from the model, with seeds 20 to 39.

## The zone is cut off, and round trips take 100 ms

**How it showed.** 7 of 160 batches of 10,000 keys failed, and the slowest batch of each other run took about 950 ms of its 1,000.

**Cause.** Only about 1,000 keys fit the windows of the silent servers. The others waited in the client until their own server had lost a race, at 500 ms, although another zone had answered the first hedge at 400 ms.
The remaining five round trips barely sufficed.

**Fix.** A key that has waited a quarter of its timeout leaves a silent server as soon as another server has answered a lookup sent in the second half of that silence. It adds no duplicate.
Now 2 of 160 batches fail, and the slowest of most runs takes 830 ms. The two were not traced.

## The zone is stopped for 500 of every 505 ms, and servers answer 300 lookups a second (open)

**How it shows.** 19 of 1,000 batches of 2,000 keys fail. With the zone cut off, 12 fail; if it refuses every lookup at once, none.

**Cause.** A client needs 400 ms to rule out a shared pause. It then sends the whole batch to one group, whose queues take 200 ms or more, so it hedges the keys again. When several batches coincide, servers refuse keys.
Refused keys may then go to the silent zone, with a retry budget too overdrawn for another hedge.

**Attempts that failed.** None passed the test, so none was kept.

| Rule | Failed batches |
|---|---|
| Hedge a duplicate of a batch key only after its window has stalled | 24 |
| Restore a token for a silent batch a quarter of the timeout after the last duplicate | 18 |
| Let a retried key overdraw the budget after its window has stalled for a quarter of the timeout | 12 |
| Send no hedge of a batch key to an ejected server | 13 |
| The last two together | 9 |
| The last two and the first | 25 |

## Tests

`LargeBatchFailoverTest` has the fixed case, and one seed of each remaining failure as an expected failure.
