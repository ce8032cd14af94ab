# The identity of a build

## Checksum
Each block ends with its own CRC32C, so the CRC32C of a file does not depend on the blocks' content (`BuildIdentityTest`).
The manifest now has a SHA-256 per file, as an optional field of format 1, so that released servers still read new builds.

A publish must not acknowledge a corrupt file, but a coordinator cannot read terabytes.

| Option | Verdict |
|---|---|
| Read every file at publish | Doubles the traffic that patches remove, through the control plane |
| The SDK's checksum trailers | They hash what is read at upload, not what the writer produced |
| The writer's digest in a header, compared by `HEAD` at publish | Chosen. Files without a stored digest are read, up to 1 GiB per build |

The blob service keeps objects as plain files, which another program can change under their stored digest. Hashing at
each `HEAD` would read the whole build, so it compares modification times. Silent disk damage is left to the servers' check.

## Build ids
Tombstones written by the builder were the first idea, but a builder may write only its own table's builds, and ids must
be unique across tables. The coordinator's build check is the one step before any server sees a build, so it binds the id
there. Writing that binding twice also tests `If-None-Match` at every publish.

## Purge
Repeating the purge until a swap ends is wrong when the swap fails: it would delete the clean build and report success.
The command therefore remembers which builds were being replaced, and fails if one is still served. Only an operator can
know that a decommissioned disk is erased, hence `--disk-erased`.

On MinIO with versioning, a table pushed by 1a36fec was patched, purged, dropped and purged again; no version of any of
its builds remained.
