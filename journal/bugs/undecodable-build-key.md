# Two idempotency keys could name one build

**Found by.** A model reviewing the builders' fixes, which asked whether `deriveBuildId` can give two inputs one id.

**Symptom.** The keys `run-ä` and `run-ö`, from a Latin-1 shell, reach the program as one text. The second `build` returned
the first one's build and read no input.

**Cause.** The JVM replaces each invalid byte of an argument with U+FFFD.

**Fix.** `build`, `push`, `publish` and `rollback` refuse a key with that character. There is no other cost.

**Refuted.** The hashed text `table/attempt/key` is unambiguous, because neither a table name nor a number has a slash. Two texts
share a 64-bit id only by chance. One key with changed input returns the earlier build by design.

**Test.** `BuildKeyTest`.
