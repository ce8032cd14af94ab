# A digit in the prefix hid stale parts in several name forms

**Found by.** A model testing the builders (`builders5-3`).

**Symptom.** A stale `ipv4_part2.csv`, `ipv4.2.csv`, `store1234_02.csv` or `users_2027_0002.csv` was built.

**Cause.** The last number counted only after `-` or `_`, and any four digits were taken for a date before a time.

**Fix.** The last number counts after any character. A date needs six digits, or a year and a day around a month's name.

**Cost.** More series can be refused because their first part is over an hour newer than the rest.

**Test.** `WholeExportTest.refusesStalePartAfterPrefixWithDigits`. `acceptsRewrittenFirstHourOfDay` and `numberInExtensionIsNotPartNumber` cover names that must build.
