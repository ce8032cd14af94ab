# Replacing servers broke gateway restarts, `override-leases` and restore

**Found by.** A model testing the operator's tools (operator-9).

**How it showed.** After every server in `bootstrap` had been replaced as the guide describes, a restarted gateway answered nothing, and
neither `override-leases` nor `coordinator restore` found a server.

**Cause.** `bootstrap` was their only source of addresses, and `init` writes it once.

**Fix and cost.** The restore and `override-leases` also read the list of servers in the bucket. A sidecar saves up to 12 addresses in its
data directory once no configured one is in rotation. A Java client, a shared gateway or a sidecar that was not running at that time has
nowhere to learn them from, so the guide now has the step of updating `bootstrap`.

**Test.** `RestoreCommandTest` runs both commands with an empty `bootstrap`. `KnownServersTest` covers the sidecar's file.
`ReplacedBootstrapTest.restartedClientReadsFromTheReplacement` is an expected failure. A fix would need a file that the Java client may write, or the coordinators' addresses in every application.
