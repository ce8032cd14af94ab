# Batches of thousands of keys can fail while their zone is silent (open)

**Found by** a model that ran `OverloadTest` with a new seed, 23. It was not seen on real processes.

**How it shows.** With the client's zone cut off and round trips of 100 ms, one of eight batches of 10,000 keys fails. With that zone stopped for 500 of every 505 ms, two of 50 batches of 2,000 keys fail.
The client of 0.3.0 fails one and three.

**Cause.** Not isolated, and no fix was tried.

**Test.** `LargeBatchFailoverTest` has both cases as expected failures.
