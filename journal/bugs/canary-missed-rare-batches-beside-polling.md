# A health check kept the canary check from judging rare batches

**Found by** a model reading the sampler, and shown on a real cluster.

**How it showed.** A zone polled one key ten times a second, and sent a batch of 1,000 keys every three seconds, of which half existed. A build with none of them went live in 2 of 4 swaps,
and in none without the polling.

**Cause.** A server sampled 256 keys of a batch only after five rounds without any lookup. The polling ended every pause, so a batch gave 32 keys per server, too few for a verdict.

**Fix.** A table counts as idle below 80 lookups a second, measured by a leaky bucket. A batch of 256 keys outweighs such traffic over the soak time, so it may dominate the sample.
The build then went live in 0 of 4 swaps.

**Test.** `SampleWindowTest.samplesMoreKeysBesideHealthChecks`. The busy traffic of that class's other test grew from 20 to 100 lookups a second, because 20 now counts as idle.
