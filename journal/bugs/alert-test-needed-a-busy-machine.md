# The test of the latency alerts passed only on a busy machine

**Symptom.** `PrometheusTest` failed once in CI: the error alert was raised, but neither latency alert was, for five minutes.

**Cause.** The test made slow lookups by asking for version 99, which used to wait until the timeout. Since clients recognize a token of another cluster,
such a lookup fails after one round trip. On a saturated machine that still took over 5 ms, so the test kept passing. The product and the alert rules were right.

**Fix.** The test asks for the next version, which does wait, and asserts that before it starts its load.
