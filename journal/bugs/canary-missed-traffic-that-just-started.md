# The canary check missed lookups that started just before the flip

**Found by** a model testing the core.

**How it showed.** Lookups started or resumed shortly before the first flip, and a build without any requested key went live.

**Cause.** The leader starts the soak if the reported rate promises enough lookups. That rate is a mean over two seconds, and a swap without a soak ends in about one.

**Fix.** A server reports the higher of that mean and a mean over 0.2 s.

**Cost.** The report overestimates sparse or bursty traffic, so a table with somewhat fewer lookups than the minimum now waits for a verdict too. A lookup does no more work.

**Test.** `RateMeterTest.peakRateReachesThatOfNewTrafficWithinHalfASecond`, which fails with the long mean alone.
