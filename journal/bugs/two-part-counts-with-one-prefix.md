# The parts of an earlier Beam export were served with the new ones

**Found by.** A model testing the builders (`builders4-3`).

**Symptom.** Three files `users-0000N-of-00003.csv` beside two new `users-0000N-of-00002.csv` built, and a deleted key was served.

**Cause.** The count is part of a series' template, so each export was a complete series, and no check compared two series.

**Fix and cost.** Names that differ only in their part number and count must have one count. A table that consists of both needs its files named as inputs.

**Test.** `WholeExportTest.refusesTwoPartCountsWithOnePrefix`.
