# `add-host` issued an invalid certificate if `ca.pem` held two CAs

**Found by** a model testing the clients and access control (`client11-3`).

**How it showed.** During a replacement of the CA, the command succeeded, but its certificate named one CA and had the other's signature.

**Cause.** The first block of `ca.pem` counted as the issuer.

**Fix.** The issuer is the certificate that matches `ca-key.pem`. Without one, the command fails before it writes a certificate.

**Cost.** None.

**Tests.** `CertificateChecksTest.issuesUnderTheCaOfItsKey`.
