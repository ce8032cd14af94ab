# A coordinator starts with a certificate that lacks its host (open)

**Found by** a model testing the clients and access control (`client12-6`).

**How it shows.** One of three coordinators restarts with another host's certificate, joins as a follower and is ready. A healthy coordinator that restarts afterwards stays out of the ensemble. No outage was seen.

**Cause.** Only a reload checks a coordinator's host name, and peers do not check the name of a connecting member.

**Why it is open.** No fix was tried. The candidate is to call `HostCertificate.checkAcceptance` at the start, [as a server does](restart-loads-refused-certificate.md).

**Test.** `CoordinatorTest.refusesCertificateWithoutItsHostBeforeBinding` is expected to fail.
