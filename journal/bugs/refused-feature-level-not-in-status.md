# `status` did not show a refused raise of the feature level

**How it showed.** Only the command's caller learned which processes were too old.

**Fix.** The refusal is also a warning among the events, with the same names.

**Test.** `FeatureLevelScenarioTest.statusShowsARefusedRaise`.
