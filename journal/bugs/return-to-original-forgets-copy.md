# A purge ignores a copy after the server has returned to the original

**Found by** a model testing the servers' fixes (`servers3-2`). **Open.**

**How it shows.** A server runs on a copy of its data directory, downloads a build, and is restarted on the original. `purge --wait` then succeeds, although the copy keeps that build's files.

**Cause.** [The marker](purge-ignores-original-of-copied-directory.md) is only in the copy. Both directories have the same disk id, so the leader records no previous disk.

**Why it is open.** No fix was tried. The original is unchanged, so only the leader can notice the return. It would need the recorded birth time in the heartbeat and in its stored state, and would record a previous disk when that time decreases for one disk id.

**Test.** `DirectoryOriginTest.returnFromCopyToOriginalIsDetectable` is expected to fail. It accepts a marker or a different disk id, so a fix with a new heartbeat field needs a test of the leader instead.
