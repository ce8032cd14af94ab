# A rolled-back version became "replaced" when its build was published again

**Found by** a model using the console.

**How it showed.** After a publish, a rollback and a forced publish of the same build, the first version showed "replaced", without a reason.

**Cause.** A version had a `replacement` only while its build differed from the current one, and the console calls any other old version "replaced".

**Fix.** A rolled-back version keeps that outcome. The new field `is_live_again` says that its build is back, so that `wait` and a retried `push` still report success.

**Cost.** Commands of earlier releases ignore the field, and report such a version as rolled back.

**Test.** `VersionLabelScenarioTest.versionStaysRolledBackWhenItsBuildIsPublishedAgain`.
