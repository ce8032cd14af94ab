# A swap that waited for a replaced zone said "about 2s left"

**Found by** a model testing zone failures (`zones-1`).

**Cause.** The status repeated the check of `Retirement`, but counted the new servers too, so N dead of 2N were no majority.

**Fix.** The status reads the fact that `Retirement` records, and then estimates the time until the deadline.

**Test.** `ZoneScenarioTest.swapThatWaitsForTheReplacedServersOfAZoneSaysSo`.
