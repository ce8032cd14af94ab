# A purge ignored a copy after the server had returned to the original

**Found by** a model testing the servers' fixes (`servers3-2`).

**How it showed.** A server ran on a copy of its data directory, downloaded a build, and was restarted on the original. `purge --wait` then succeeded, although the copy kept that build's files.

**Cause.** [The marker](purge-ignores-original-of-copied-directory.md) is only in the copy. Both directories have the same disk id, so the leader recorded no previous disk. The original is unchanged, so only the leader can notice the return.

**Fix.** `origin.json` and the heartbeat list the birth time of each copy that leads to the directory (`copy_ids`), and the server's record keeps the last (`copy_id`). If a new process does not list it, the copy becomes a previous disk. That also covers a start on a second copy of the original. The list changes only when the server detects a copy, so no restart can change it.

A random token for each start would also show a return from a block-level copy. It was rejected: late heartbeats, failed writes and starts under a leader of 0.3.0 would each need a rule to keep an ordinary restart from blocking purges, and the first start on such a copy stays undetectable.

**Cost.** Two optional fields, which a leader of 0.3.0 ignores and erases. A downgrade of a server that runs on a copy looks like a return, until its next upgrade. A replaced directory that was a copy counts as two previous disks, which one command clears.

**Tests.** `CopiedDirectoryScenarioTest`, and `returnFromCopyToOriginalIsDetectable` and `copyIdsSurviveRestartRenameAndFurtherCopy` in `DirectoryOriginTest`.
