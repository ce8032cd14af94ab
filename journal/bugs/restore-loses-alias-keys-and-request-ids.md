# A restore lost the later keys of a pending swap, and the ids of applied commands

**Found by** a model reading the code.

**How it showed.** In the simulation, a second publish of a downloading build was retried after a restore. It reported `superseded`, although the build went live. A command whose reply was lost could take effect again after a restore.

**Cause.** The resumed version took only the first key. Applied request ids were not in the bucket.

**Fix and cost.** The resumed version takes all keys.

**Still open.** Storing the request ids in the snapshot of the servers [caused a worse bug](retried-command-skipped-after-restore.md), and was undone.

**Tests.** `RestoredFactsScenarioTest.resumedSwapTakesTheAliasKeys`, and `appliedRequestIsNotAppliedAgain`, which is expected to fail.
