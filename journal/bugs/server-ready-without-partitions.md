# A server without its partitions stayed ready

**Found by** a model testing the servers (`server-2`).

**How it showed.** After the loss of its only disk, a server returned 200 from `/health/ready`, so a rolling restart stopped the last replica.

**Cause.** `Readiness` checked the files only until the first success, so that repair work would not make a healthy server unready.

**Fix.** It now tracks a share for each build: the partitions that were assigned when the build appeared, and those held since. A missing one makes the server unready.
The routing does not distinguish owners from handover candidates, and this needs no new field.

**Cost.** One damaged file makes a server unready until 2 s after its repair.

**Tests.** `ReadinessAfterLossTest`.
