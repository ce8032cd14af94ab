# A version was labelled "replaced" while zones still served it

**Found by** a model using the console.

**How it showed.** With `--soak-time 40s`, the old version was "replaced" from the first zone's flip.

**Cause.** `StatusReporter.findReplacement` compared it with the newest version that any zone had.

**Fix.** A version that was not rolled back has no replacement while it is active in some zone. No cost.

**Test.** `VersionLabelScenarioTest.oldVersionIsLiveUntilItsLastZoneFlips`.
