# CI's fault scenarios failed for a lack of CPU time

**Found by** CI on a machine with other load. An earlier CI run of similar length had failed without leaving its output, so its cause is unknown.

**How it showed.** At a load average near 200 on 32 cores, `isolate-zone-during-dataset-swap-1g` and `fail-nodes-with-tls-2g` failed with "No coordinator leader answered". No answer was wrong.
A build of 2,000 rows took 30 s, and the leader answered no request within its timeout of 2 s.

**Cause.** The promise check and the integration tests each size themselves for the whole machine, and CI ran both at once.

**Fix.** In CI, the promise check starts after the integration tests. No scenario, limit, timeout or seed has changed.

**Cost.** A longer CI.

**Test.** None, because the failure needs a starved machine.
