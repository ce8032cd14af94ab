# A `name=value` input served a file that the manifest above it omits

**Found by.** A model testing the builders (`builders5-2`).

**Symptom.** The input `export/day=1` built with a stale part, although `export/` was refused. A part prefix inside that directory ignored the manifest.

**Cause.** The check required that listed files exist, but not that existing files are listed. Part prefixes did not run it.

**Fix.** If a manifest lists files for the directory, every selected file must be listed. Part prefixes have the same check. A directory that no manifest mentions is still a deliberate selection.

**Cost.** A part prefix in a `name=value` directory lists the directories above it.

**Test.** `WholeExportTest.partitionRefusesFileThatTheManifestAboveItOmits` and `partPrefixNeedsItsFilesOfTheManifestAboveIt`.
