# The canary check ended before it could give a verdict

**Found by** a model testing the core (`core-1`, `core-2`, `core-3`).

**How it showed.** A build with none of the requested keys went live without any fault: when an earlier zone polled a few keys, when idle tables of the dataset shrank the sample,
and when a low rate was split over three zones.

**Cause.** The check stopped waiting by one rule (50 sampled keys, or 200 lookups) and judged by another (50 hits in the old version and 200 lookups in one zone).
The sampler also divided its keys among all swapping tables, idle and unchanged ones included.

**Fix.** A version counts as judged only by the rule of the verdict. Until then, the check waits while a flipped zone can still supply keys or its hits are growing, and the lookups of all zones
count toward the minimum. The sampler skips unchanged builds and divides its keys among the tables with lookups.

A model testing this fix showed three gaps (`swaps2-1` to `swaps2-3`). A later zone was not waited for once an earlier one had passed, nor was a growing sample below 50 keys;
one rule now applies to each zone. A batch always gave its first 32 keys; [the sample](canary-sample-was-biased.md) now covers all requested keys.

**Cost.** A table whose sample gives no verdict can wait up to the soak time and ten seconds after each flip.

**Tests.** `CanaryScenarioTest.polledKeysOfAnEarlierZoneDoNotEndTheCheck`, `checkWaitsWhileTheHitsOfASlowSampleAccumulate`, `lookupsOfAllZonesCountTowardTheMinimum` `laterZoneIsJudgedAfterAnEarlierOneHasPassed` and `checkWaitsWhileFewKeysAmongManyLookupsAccumulate`.
`CanarySamplerTest` tests new code, so the reports' scripts are the evidence that the sampler failed before.
