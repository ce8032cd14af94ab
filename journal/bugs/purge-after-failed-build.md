# `purge --wait` succeeded after `push` had failed in its build

**Found by** a model testing the operator's tools (`operator-7-purge-succeeds-after-failed-push`).

**How it showed.** The export that was to erase a record had a duplicate key. `push` exited with 1, and `purge --wait` with 0, while the record was served.

**Cause.** `push` told the leader nothing until its build had finished.

**Fix and cost.** After a failed build, `push` asks to publish an id that has no build. The leader of every release refuses that, and records a failed publish. `status` then shows the table's last publish as refused.
Announcing each push before its build was rejected, because `purge` would refuse during every running build. A push that is killed [leaves a marker](purge-after-killed-push.md) instead.

**Still open.** A push that ends before its build, as with a usage error, may know neither its table nor its cluster, so it can record nothing. Writing the marker before the first request to the coordinators was ruled out:
the retry of a finished push during their outage would make `purge` fail until the next build. `PurgeTest.purgeFailsAfterAPushThatEndedBeforeItsBuild` is expected to fail.

**Test.** `PurgeTest.purgeIsRefusedAfterAPushHasFailedInItsBuild`.
