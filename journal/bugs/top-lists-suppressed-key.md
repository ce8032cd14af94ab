# `top` could list a key after its suppression

**Found by** a model writing the missing test.

**Cause.** The leader erased a table's hot keys when it saved the list, and ignored reports for five seconds. A suppression that waits longer, as behind a canary check, lets servers report the key again, and it then stayed for a minute.

**Fix.** The leader erases them again when it reports that the list is in effect. Without a caller that waits, the key still expires a minute after that.

**Tests.** `CallerAdmissionTest.suppressedKeyIsCountedButNotReportedAsHot`, and `SuppressionTest.keyStaysAbsentUntilItIsUnsuppressed` and `slowBucketOnlyDelaysTheWait`.
