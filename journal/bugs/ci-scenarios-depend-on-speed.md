# CI ran whichever promise scenarios started in time

**Found by** a model reading the tests.

**How it showed.** It did not: `ScenariosTest` passed if one scenario did, and a faster machine ran scenarios that a slower one skipped.

**Cause.** `--start-within` bounded the time, not the set.

**Fix.** Two lists name the scenarios: `ci-scenarios.txt` for CI, and `quick-scenarios.txt` for `bin/test` on a small machine. The test requires that exactly those pass. The option is deleted. All scenarios would take 12 to 15 minutes on 32 cores, so the list has about a third of them, from every class that needs no old installation.

**Cost.** A longer CI.

**Test.** `ScenariosTest.keepsPromises`.
