# After a forced restore, a drain was lost and `decommission` had no effect

**Found by.** A model testing the restore (restore-3).

**How it showed.** After a restore that no server answered, a drained server and one that was then decommissioned both rejoined and served.

**Cause.** The restore stores a server that no routing lists as decommissioned, with a disk id that matches no directory. That discarded the drain, and
`decommission` took the record for its own result.

**Fix and cost.** A second reserved disk id marks an omitted server that was draining, and it rejoins as such. `decommission` puts the real disk id back
into the record. The format is unchanged; a 0.3.0 leader lets both kinds rejoin as plain members.

**Test.** `ForcedRestoreScenarioTest.drainSurvivesARestoreWithoutRouting` and `decommissionRefusesAServerThatTheRestoreOmitted`.
