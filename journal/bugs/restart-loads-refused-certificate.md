# A server restarted with a certificate that clients refuse, and counted as a replica

**Found by** a model testing the clients and access control (`client11-2`).

**How it showed.** A server ignored a renewal from an untrusted CA, and loaded it at its next start. It was ready, so `drain` removed the zone's last reachable replica, and every lookup failed.

**Cause.** Only a reload checked the certificate, and heartbeats need none.

**Fix.** A server makes a handshake with itself at its start, for its advertised host, and exits if that fails. An expired certificate still only makes it unready, and its renewal must name the host too (`client12-3`). Gateways may use another CA, so they are not checked. [Neither are coordinators](coordinator-starts-without-its-host-name.md).

**Cost.** One handshake at the start. A server's own CA must be in its `tls.ca_file`, as a reload and copies between peers already required.

**Tests.** `CertificateChecksTest.startRefusesCertificateThatClientsWouldRefuse` and `expiredCertificateIsReplacedOnlyByOneForItsHost`.
