# `purge --wait` succeeded after `push` had been killed

**Found by** a model fixing [the same result after a failed build](purge-after-failed-build.md).

**How it showed.** A push that was to erase a record was killed during its build, or reached no coordinator afterwards. `purge --wait` exited with 0, while the record was served.

**Cause.** Nothing told the remains of that push from those of a `build`, after which a purge must succeed.

**Fix.** `push` writes a marker to the bucket before its build, and deletes it when the leader first answers its publish. A purge ignores and deletes a marker if a build that began later is published, or if the table serves nothing. It waits for any other marker, as for a running build. After 75 s without a write to the marker or its build, the purge fails unless it is forced.

| Option | Verdict, by reasoning |
|---|---|
| Announce the push to the leader as an unfinished publish | `purge` would refuse during every running build. |
| Treat every abandoned build as a failed publish | Fails the purge after a killed `build`, and misses a push that stops after its manifest. |
| A marker in the bucket | Chosen. It needs no state, outlasts a restore, and earlier releases ignore it. |

**Cost.** One `PUT` and one `DELETE` per push, and one listing per purge. The purge learns of the stopped push only after it has barred the old builds, so it deletes them and then fails. The push, the leader and the purge must all be of this release.

**What cannot be fixed.** A push that ends before its first write leaves the same state as one that was never run. That includes a push that finds no coordinator at its start: it may be the retry of a published one, whose marker no later build would supersede. The guide therefore keeps the `&&`.

**Test.** `PurgeTest.purgeFailsAfterAPushThatTheLeaderNeverLearnedOf`.
