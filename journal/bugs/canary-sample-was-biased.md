# The canary check judged a biased sample of the requested keys

**Found by** two models testing swaps (`swaps3-1`, `swaps3-2`, `core4-1` to `core4-3`), and a model reading the sampler (`lead-1`).

**How it showed.** Without any fault, a good build was rolled back when the start of a sorted scan, or 3% of single lookups beside batches, had expired keys. A build without hits went live when a health check
ran beside a batch every three seconds.

**Cause.** Each round of 50 ms gave at most 32 keys, however many lookups it had, and the rest were forgotten. So a key's chance depended on the traffic around it.
Three repairs within a round failed: a range at a random offset, a reservoir, and a larger reservoir after a pause or under light traffic.

**Fix.** One sample covers the whole check. From a version's first lookup, a server gives each lookup a random rank, and keeps each key at its lowest rank. It probes them in that order at the same 32 keys per round,
and reports only the keys before the first unprobed one. That prefix is a uniform sample of all lookups, and a rare batch is worked through in the rounds after it.
The first form ranked keys by their hash, so that a hot key had no better chance than any other. A model testing it hid 120 hot keys among absent ones that never repeat, and a bad build went live (`swaps5-1`).

The leader adds the servers' reports without weights, so a server reports a large batch only after ten rounds; its first 32 keys had been outweighed by another server's older report.

A model testing the second form found two more gaps. The report's lookups stopped growing at 10,000 probed keys, so a large `--min-lookup-count` was never reached (`swaps6-1`); they now keep growing.
A batch of absent keys shrank the prefix, and the leader waited only for growth above the earlier maximum (`swaps6-2`); it now waits after any change.

**Open.** Keys are drawn by lookup but count once, so moderately hot keys weigh more than their share of the lookups or of the keys. A build that lacked 40% of the lookups was rolled back (`swaps6-3`), as by 0.3.0.
Ranking by key avoids that, but passed a bad build. Weighting by lookup would let one polled key roll a build back, which 0.3.0 fixed. Requiring both estimates was not tried.

**Cost.** Until the previous version retires, each lookup draws a random number and may hash its key once more, and a table holds up to 2 MiB of keys. One large batch of removed keys now has the weight of its keys, so it can fail the check of a table with little other traffic.

**Tests.** `CanaryReportTest` fails without the fix, which forgot keys. `CanaryScenarioTest.checkWaitsWhileASampleThatABatchHasShrunkGrowsAgain` tests the leader. `KeyComparisonTest` has the traffic patterns, on the new classes. Tests on a real cluster were dropped, because a slow machine spreads a batch over
many rounds, so they passed without the fix; the five scripts of the reports failed before it and pass with it.
`LookupServerTest.samplesRequestedKeysUntilTheSampleIsDiscarded` replaces the test of the sample that was removed.
