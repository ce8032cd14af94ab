# A renewed certificate that no peer accepts was loaded

**Found by** a model that followed up on known issues (`followup-6`).

**How it showed.** After a renewal without client authentication, the next election failed. After one for another host, every new client failed.

**Cause.** The trial handshake at a reload checked neither.

**Fix.** Servers, coordinators and a sole blob service repeat the handshake with the host that peers connect to, and coordinators with client authentication.
A replacement is ignored if it fails a check that the loaded certificate passes, so a wrong guess about the host never prevents a renewal.

**Cost.** A gateway is not told its callers' host name, and cannot check it. A restart loads the files as they are, so the logged warning needs attention.

**Tests.** `CertificateChecksTest`.
