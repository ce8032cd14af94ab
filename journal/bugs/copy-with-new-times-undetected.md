# A `cp -R` copy of a data directory of release 0.2.0 was not detected

**Found by** a model fixing [the detection of copies at an upgrade](copy-of-earlier-release-directory-undetected.md).

**How it showed.** A server of 0.2.0 was stopped, its data directory was copied with `cp -R`, and the new release started on the copy. `purge --wait` succeeded, although the original kept its files.

**Cause.** Release 0.2.0 has no write probe, and the remaining rule needed preserved modification times.

**Fix.** A server creates `tables` at its first start, and a table's directory only after it has received a routing. That took 1.0 s for a server of 0.2.0 that rejoined a running cluster with an empty disk. A copy creates `tables` and its first entry in direct succession. A directory without preserved times therefore counts as a copy if a table's directory was born less than 100 ms after `tables`. Change times were rejected as evidence, because `chown -R` resets them.

**Cost.** The rule cannot tell whether 0.2.0 has run on the copy since, so an old copy gets one marker at the upgrade too. A copy that paused for 100 ms at exactly that step can be missed.

**Tests.** `copyOfDirectoryOfRelease020WithNewTimesIsMarked` and `changeOfPermissionsBeforeAnUpgradeAddsNoMarker` in `DirectoryOriginTest`.
