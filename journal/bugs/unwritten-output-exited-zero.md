# Commands exited with 0 when their output could not be written

**Found by** a model following up known issues (`followup-5`).

**How it showed.** With standard output on a full disk, `get` and `status` succeeded, and `token create` lost its token.

**Cause.** `PrintWriter` and `PrintStream` suppress an `IOException`.

**Fix.** Every command checks both when it ends. `token create` also removes the token again.

**Tests.** `MainTest.resultThatCannotBeWrittenIsAFailureAndCreatesNoToken`.
