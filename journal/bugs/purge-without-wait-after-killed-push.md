# The manual said that `purge` without `--wait` fails directly after a killed push

**Found by** a model testing restores and purges (`restore5-4-purge-without-wait-succeeds-after-killed-push`).

**How it showed.** For 75 s after the kill, the command printed "Bucket: pending" and exited with 0.

**Cause.** Until its marker expires, a killed push leaves the same objects as a running one. The manual's unreleased sentence omitted `--wait`.

**Fix.** Only the manual changed, so the report's script still exits with 1. The command cannot tell the two apart without waiting. Failing for both would break a `purge` during a running push, for which release 0.3.0 exits with 0.

**Test.** `PurgeTest.purgeFailsAfterAPushThatTheLeaderNeverLearnedOf` asserts both exit codes. `purgeWithoutWaitFailsDirectlyAfterAKilledPush` is expected to fail.
