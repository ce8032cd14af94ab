# `stage`, `unstage` and an unchanged publish succeeded before the bucket had them

**Found by** a model reading the code.

**How it showed.** `unstage` exited with 0 while the bucket was down, so a forced restore would have staged the build again. The other two returned up to 50 ms before their snapshot was started.

**Cause.** Only the routes that need the admin right waited for the snapshot.

**Fix and cost.** These three wait too. While the bucket is down, `unstage` takes effect and exits with 1. It now sends its request even if nothing is staged, so that a repetition succeeds only once the removal is recorded.

**Test.** `RestoreCommandTest`.
