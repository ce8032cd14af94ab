# A restore served a purged, rejected or rolled-back build

**Found by.** A model testing the operator's tools (operator-2), and one testing leads from a code review (leads-1, leads-2).

**How it showed.** After a restore, `rollback` returned to a purged build; a rejected first version went live; and the rolled-back first
build of a dataset's table went live once its sibling had been dropped.

**Cause.** Purges and rejections were stored only on the coordinators. The dataset's newest version was computed without the records of
dropped tables.

**Fix and cost.** The [snapshots](restore-deletes-retained-builds.md) hold outcomes and purges, and `purge` is acknowledged only once they
do. A rejection during a bucket outage is read from the same leader's later routing. In a bucket of an earlier release, a retained build
without a manifest counts as purged, and the last failed publish in `settings.json` as rejected. Dropped tables' versions count for the
dataset's newest version.

**Test.** `RestoreScenarioTest.purgeThatNoServerHasSeenStaysInForce`, `rejectedFirstVersionIsNotServed`,
`firstVersionThatWasRejectedDuringABucketOutageIsNotServed` and `firstBuildThatWasRolledBackIsNotServedAfterItsSiblingIsDropped`.

**The scripts.** All three pass. That of leads-1 had not been run when the fix was made; `rejectedFirstVersionIsNotServed` has its case.
