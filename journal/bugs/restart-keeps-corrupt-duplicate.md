# A restart deleted the intact replacement of a corrupt file

**Found by** a model testing the servers (`servers11-4`).

**How it showed.** A read-only disk could not delete a corrupt file, which the server replaced on another disk. After `fsck` and a restart, the server deleted the replacement and served the corrupt file, so lookups failed until another download.

**Cause.** Both files counted as verified by their modification times, and the first to load was kept.

**Fix.** The later verified file is kept. A replacement is always verified after the file that it replaces. A time before the birth of its disk's identity counts as no verification, because the files of a `cp -R` copy otherwise replaced their originals (`servers12-3`).

**Cost.** [Two regressions](start-after-copy-keeps-corrupt-duplicate.md) after a directory is copied, which a scrub before the deletion has since fixed.

**Tests.** `SeveralDisksTest.restartKeepsTheLaterVerifiedOfTwoFiles` and `filesOfACopyWithNewTimesDoNotReplaceTheirOriginals`.
