# A failed push printed no JSON, and status blamed the bucket

**Symptom.** `push t missing.csv --json` printed nothing on standard output. `status` said "The bucket has no finished build".

**Cause.** A failed build was reported by publishing an id without a build, so the leader could not tell it from a lost one.

**Fix.** The request states `has_build_failed`, and the command prints a `rejected` report with its error. The error is not sent to the leader, because it can quote rows.

**Test.** `BuildCommandsTest.failedPushPrintsJsonAndStatusNamesTheBuild`.
