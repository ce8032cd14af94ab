# A leader with a hung disk or an expired certificate kept leading

**Found by** a model that checked recorded requests against the promises (`record-1`, `record-3`).

**How it showed.** With the leader's disk hung, every command timed out but took effect, so a repeated `rollback` undid two versions. With its certificate expired, no command reached it. Both followers were healthy.

**Cause.** The followers are a write quorum without the leader's disk, and open connections outlive a certificate, so nothing ended the term. Each change then blocked on its audit line.

**Fix.** The leader writes one byte to its disk each second. It leaves the ensemble if that takes over 5 s or its certificate has expired, but only if its followers are a majority without it.
If their certificates are about to expire too, it waits 10 minutes, because a failed election would end the leases that open connections still renew.
The audit log has its own thread, and a change waits at most a second for it.

**Cost.** One disk flush per second on the leader, and an election after a 5 s stall of its disk.

**Tests.** `ResignationCheckTest` and `AuditFilesTest`.
