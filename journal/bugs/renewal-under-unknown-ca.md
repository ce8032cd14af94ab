# A certificate under a CA that no peer trusted was loaded

**Found by** a model testing the fixes of the coordinators (`limits-2`).

**How it showed.** The leader's CA file and certificate were replaced together. It kept leading, and no command could connect to it.

**Cause.** The new certificate was checked against the new CA file, which only that process had.

**Fix.** It must also be valid under the CAs that the process read at its start, as its peers did.

**Tests.** `CertificateChecksTest.ignoresRenewalUnderACaThatWasNotTrustedAtTheStart`.
