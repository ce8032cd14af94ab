# An id that was taken for a date hid a stale part, and hourly files were refused

**Found by.** A model testing the builders, as a lead that it had no time for.

**Symptom.** A stale `store123456_02.csv` or `users_20270108_0002.csv` was built. `hour_00.csv` and `hour_01.csv` were refused after the first was rewritten.

**Cause.** Each name was judged alone: any six digits counted as a date, and any zeros after them as midnight. An hour without a date counted as a part number.

**Fix.** `TimeSeriesNames` judges the whole series. A date must have a valid form. The numbers are hours if none exceeds 23, and they have a label or are two digits directly after the date.
They are also times if they follow a date and all are [valid, round times](row-offsets-taken-for-times.md).

**Open.** `users_20270108_00.csv` and an older `users_20270108_01.csv` can be hours or parts, with the same names and times. So can `2027-01-08-0.csv` and `2027-01-08-1.csv`.
The first form counts as hours and the second as parts.

**Cost.** After a rewrite of their first file, these are refused until they are touched or named: files of consecutive minutes, and hours after a date of six digits or with a month name that is not English.

**Test.** `WholeExportTest.refusesStalePartAfterPrefixWithDigits`, `refusesStalePartAfterDateWhoseNumberIsNoHour` and `acceptsRewrittenFirstHourOfDay`.
`refusesStalePartWithTwoDigitsAfterDate` and `acceptsRewrittenFirstHourWithoutLeadingZero` are expected to fail.
