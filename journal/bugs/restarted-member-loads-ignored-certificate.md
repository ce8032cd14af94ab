# A restarted ZooKeeper member loaded a certificate that its process had ignored

**Found by** reading the fix of [unusable renewals](unusable-certificate-reloaded.md).

**How it showed.** A coordinator that had ignored a bad renewal passed its start gate again, as after a resignation. Its member then used the bad files, and could not join the others.

**Cause.** Each start of a member copied the configured files. A reload copied them after checking them, so it could also copy a later, unchecked version.

**Fix.** `HostCertificate` keeps the contents that it has accepted, and ZooKeeper gets only those. A reload is repeated if the files change during the checks.

**Cost.** None known.

**Tests.** `RoleRunnerTest.memberStartsWithTheAcceptedCertificate`.
