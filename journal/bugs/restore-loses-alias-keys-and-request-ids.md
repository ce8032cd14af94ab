# A restore lost the later keys of a pending swap, and the ids of applied commands

**Found by** a model reading the code.

**How it showed.** In the simulation, a second publish of a downloading build was retried after a restore. It reported `superseded`, although the build went live. A command whose reply was lost could take effect again after a restore.

**Cause.** The resumed version took only the first key. Applied request ids were not in the bucket.

**Fix and cost.** The resumed version takes all keys.

Each request id is stored in the object that has its effect: a table command's in the table's state and snapshot, and a server command's in the snapshot of the servers. A dataset's command is one request per table. So a retry after a restore is skipped only if the bucket has the snapshot that would have acknowledged it. Storing all ids in the snapshot of the servers [caused a worse bug](retried-command-skipped-after-restore.md).
A change of only the ids starts no snapshot, so a command without an effect still succeeds in a bucket outage. Its id matters only after a later change, whose snapshot has it. Each table's document and snapshot grow by up to 256 ids.

A command whose snapshot the bucket never received was not acknowledged, and its retry runs again. It must, because the restore may have lost its effect.

**Tests.** `RestoredFactsScenarioTest.resumedSwapTakesTheAliasKeys`, `appliedRequestIsNotAppliedAgain` and `idOfAServerCommandIsRestoredOnlyWithItsEffect`; `TableRecorderTest.commandWithoutAnEffectNeedsNoWriteAndTheNextSnapshotHasItsId`; `RestoreCommandTest`.
