# An acknowledged freeze was lost

**Found by.** A model testing the operator's tools (operator-k8), and one testing leads from a code review (leads-9).

**How it showed.** Coordinators that started from backups passed the gate and overwrote the freeze in the bucket. Separately, a former
leader's delayed PUT replaced it.

**Cause.** The gate did not read `settings.json`, which was written with an unconditional PUT. `freeze` also succeeded when that write had
failed.

**Fix and cost.** Each snapshot has its own key, named by its commit, and readers take the highest. `If-Match` was no option, because it is
not atomic in the bundled blob service. The gate reads these keys, and so does a leader that started without the bucket. `freeze`,
`unfreeze`, `policy` and the server commands now take effect but fail while the bucket is down.

**Test.** `TableRecorderTest` and `RestoreCommandTest`.

**The script.** The script of operator-k8 waits for a leader, and so ends with a harness error: the gate now asks for a restore, as its
report expects. `RestoreCommandTest` has that case on real processes: an old disk after a freeze, the refusal, and a restore that keeps the freeze.
That of leads-9 expects `policy` to succeed while its write is held back, which it no longer does. It passes once that exit code is ignored.
`TableRecorderTest.lateWritesOfAFormerLeaderReplaceNoFreeze` has its late write.
