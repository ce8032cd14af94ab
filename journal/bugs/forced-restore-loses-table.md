# A forced restore lost a table, and purge then deleted its builds

**Found by.** A model testing the operator's tools (operator-3), and one testing leads from a code review (leads-6).

**How it showed.** If the servers started later than the swap deadline, the restored version was rejected. If the newest manifest was
missing, the table was silently marked as dropped. An unforced `purge` then deleted every build.

**Cause.** A restored version without a live predecessor was aborted like a first publish. `isDropped` was inferred from an empty list of
versions. `purge` refused only while some version was served.

**Fix and cost.** Only a publish is aborted without a live predecessor; other versions get a new deadline. A table is dropped only if a drop
covers its versions. A missing manifest is named, the history stays, and `purge` refuses while nothing is served. The previous build is not
served by itself, since it may hold deleted records; `rollback` serves it. A restored version whose files are damaged now stays pending
until a publish or a rollback replaces it.

**Test.** `RestoreScenarioTest.tableWaitsForServersThatStartAfterTheDeadline` and `tableWithoutItsNewestManifestKeepsItsOtherBuilds`.
