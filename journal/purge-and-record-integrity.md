# False purges and damaged records

On 8320343, `purge --wait` could exit with 0 while data remained, and one flipped bit in a record could change a restore. Commit 9ba5e5a has the fixes to the bucket.

## A failed publish
The command noticed only a swap that failed while it was waiting. The leader now refuses if the table's last publish was rejected, abandoned in the queue,
or ended without going live. `settings.json` holds that fact, so it survives a restore.

Refusing after every rollback was the stricter option. It was not chosen, because rolling back a live version and then purging it is how one erases data that should never have been published.

## Suspended versioning
A refused version listing was ignored unless `cluster.json` had a version id. MinIO gives it none once versioning is suspended. With the listing denied by a proxy,
8320343 exited with 0 and left all 4 old partition files. Asking for the bucket's versioning state needs a permission too, so the purge now always needs the listing.
Only status 501, which the blob service returns, counts as a store without versions.

## The record cache
Erasing entries when their version retires would have replaced the existing demotion, but a rollback would then find no cached entry. They are erased when their file closes instead. Removing an entry
moved the later ones and left a copy of the last, so every removal now zeroes the bytes that it frees. The purge does not wait for this scan.

## Record checksums
A new format version would stop a running 0.2.0 coordinator, so the checksum is a field that 0.2.0 ignores. It comes first, and the older records start with `format_version`, so a damaged
header cannot pass as an older record. A cluster of 8320343 started on such records, built against them and published.

Build id records are unchanged, because 0.2.0 compares their bytes. That comparison detects any damage, but cannot tell it from a reused id, so the error names both causes.

A checksum makes more damage visible, and a restore skips an unreadable drop record, which served the dropped table again. The first fix treated the table as dropped unless the servers still had it.
It failed its test, in which the coordinator dies before the servers learn of the drop. The dropped version is now also stored in `settings.json`.
