# A digit in the prefix of a part's name disabled the checks of parts

**Found by.** A model testing the builders (`builders4-2`).

**Symptom.** `ipv4_0.csv` and `ipv4_1.csv` built with a stale `ipv4_2.csv`, and so did Beam's `ipv4-00000-of-00003.csv` without part 1.

**Cause.** `PartNumberChecks` took a name's first number for its part number, so each file was a series of its own.

**Fix.** The last number before the extensions, or before Beam's count, forms a series too. `00`, `0000` or `000000` after a number of four digits does not
start one, because it may be the first hour of a date.

**Cost.** Such exports now get the refusals of other exports, also if their first parts are merely slow.

**Test.** `WholeExportTest`: `refusesStalePartAfterPrefixWithDigits`, `refusesGapInCountedSeriesAfterPrefixWithDigits` and `acceptsRewrittenFirstHourOfDay`.
