# A disk that took the path of a destroyed disk blocked every purge

**Found by** a model testing the operator's tools (`operator-3-disk-path-shift-after-failure`).

**How it showed.** After one of two disks failed, the other was mounted at its path. The server initialized the vacated, unmounted path on the root file system.
`forget-disk` refused the destroyed disk, and advised erasing the healthy one.

**Cause.** The registry moved the surviving disk's entry, which left no entry at its old path and two at the new one. `forget-disk` selected entries by path alone.

**Fix.** The two entries exchange their paths, so the vacated path is unavailable, and `forget-disk` of it names the missing disk.
For a path that release 0.3.0 has recorded twice, `forget-disk` skips the disk that is present there.

**Cost.** `status` names the missing disk by the vacated path.

**Tests.** `DiskRegistryTest`.
