# A certificate in the key file hid every renewal from ZooKeeper

**Found by** a model testing clients and access (`client4-1`).

**How it showed.** `tls.key_file` also held the first certificate, as `openssl pkcs12 -nodes` writes it. Each coordinator reported a renewal as loaded. Once the first certificate had expired, a restart of the leader left the cluster without one.

**Cause.** ZooKeeper reads the key and the chain from one file, which was the whole key file followed by the certificate file. It takes the first certificate as its own.
All other ports, and the checks of a renewal, read only the key from the key file.

**Fix.** Only the key's PEM block is copied. The report's script passes.

**Test.** `MemberIdentityTest`.
