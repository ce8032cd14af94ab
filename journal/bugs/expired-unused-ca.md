# An expired, unused CA made the whole cluster unready

**Found by** a model testing access control (`access-3`).

**How it showed.** After an expired certificate was appended to `tls.ca_file`, every process was unready and no server counted as a replica.

**Cause.** A process took the earliest expiry of all certificates in its files as its own.

**Fix.** It follows signatures from its certificate to a CA, and takes the path that lasts longest. Names are not enough, because successive CAs often share one.
A replacement whose path has expired is ignored. A configuration without a certificate cannot know which CA is in use, and reports the last expiry.

**Cost.** One signature check for each issuer, at start and at each reload.

**Tests.** `CertificateChecksTest`.
