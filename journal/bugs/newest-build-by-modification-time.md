# `verify TABLE` checked an old build after a file was restored

**Found by** a model testing the operator's tools (`tools-10`).

**How it showed.** One file of an old build was copied back from a backup. `verify` then called that build intact, while the live one lacked a file.

**Cause.** `verify`, `inspect` and the cleanup of unpublished builds ordered builds by the last write to any of their objects.

**Fix.** They order builds by the manifest's `created_at`, as `purge` did. The last write counts only for an unreadable manifest, so that damage to the newest manifest is still reported.

**Cost.** One manifest read for each build.

**Test.** `BuildOrderTest`.
