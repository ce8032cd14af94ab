# Credentials: renewal, scope and limits before authentication

## Renewing a certificate
A renewal needed a restart of every process, and an expired server still counted as a copy, because heartbeats go out from the server
and never show its certificate to anyone.

- A reloading key manager needs a PEM key parser, which JDK 25 has only as a preview and Netty does not export. One `SSLContext` that
  delegates to the newest context serves Netty, the JDK's HTTPS server and Jetty alike, so that won. Neither was timed: both act once per connection.
- The certificate and key are two files, so a reload can see one old and one new. An in-memory handshake before the switch catches
  that, an expired certificate and a wrong CA with one check.
- An expired server reports that it leaves rotation, as a stopping one does. It does not stop answering: `init` issues all
  certificates on the same day, and connections that are already open still work.

## What a sidecar may read
A sidecar is plaintext on loopback, so every local process can read what its token allows, and `init` gave it every table.
An optional table list would have left the default as it was. Dropping the all-table bundle would have broken Java applications,
for which file permissions protect it. So the bundle stays, a sidecar refuses it, and `add-client` writes bundles for named tables.
Existing configuration files are unaffected.

## Limits before authentication
Limits inside each decoder would have had to cover bulk strings, inline commands, length lines and pipelines of tiny commands
separately. One handler in front of the decoders counts bytes instead. It forwards 256 bytes at a time, because one read can hold a
valid `AUTH` and a large command behind it, and it removes itself after authentication. HTTP needs one more check, since a proxy sends
requests of several callers over one connection: a body is buffered only if that request's token is valid.
