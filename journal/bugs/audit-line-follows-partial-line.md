# An audit line was appended to a partial one

**Found by** a model testing the clients and access control (`client11-4`).

**How it showed.** After a full disk, the next change's line continued the fragment of a failed write, so it was not valid JSON.

**Cause.** Nothing removed the fragment.

**Fix.** Each write first truncates the log after its last complete line. The fragment's entry is in the process log. If the file is append-only, the new line starts with a line break instead.

**Cost.** One small read for each line.

**Tests.** `AuditFilesTest.partialLineOfAFailedWriteIsRemoved`.
