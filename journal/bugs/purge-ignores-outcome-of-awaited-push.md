# `purge --wait` waited for a push, and succeeded whatever its outcome

**Found by** a model testing restores and purges (`restore5-2-purge-ignores-outcome-of-awaited-push`).

**How it showed.** The purge waited for a push's marker. When that push failed, the record was still served. When it or its retry was published, the replaced build stayed in the bucket. The purge exited with 0 in both cases.

**Cause.** The command checked the last publish and marked the old builds only before its wait.

**Fix.** With `--wait`, it repeats both steps once the bucket is done. It does so without a visible marker too, because a push can end while the leader deletes builds, before it lists the markers.

**Cost.** A second pass over the table's builds. A build that any publish replaces during the first pass is purged too.

**Test.** `PurgeTest.purgeUsesTheOutcomeOfAPushThatItWaitedFor`.
