# A coordinator or blob service with an expired certificate loads a renewal that lacks its host (open)

**Found by** a model testing the servers (`servers13-4`).

**How it shows.** After the expiry, a valid certificate for another host is installed. Both processes load it, and the coordinator reports ready. A correct renewal restores service. It is not a regression: [the earlier fix](restart-loads-refused-certificate.md) covered only servers.

**Cause.** `HostCertificate.reloadFiles` waives each peer check that the loaded certificate fails, and an expired one fails all. By the code, that includes client authentication.

**Why it is open.** No fix was tried, because no time was left to test one. The tester suggests evaluating the checks when a certificate is loaded, so that they outlast its expiry.

**Test.** `CertificateChecksTest.expiryWaivesNoRequiredHostName` is expected to fail. To need no clock, it starts with a certificate that has already expired, which the suggested fix alone would not cover. Client authentication has no test.
