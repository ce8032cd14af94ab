# Row offsets after a date were taken for times of day

**Found by.** A model testing the fix of a related bug (`builders12-1`).

**Symptom.** A stale `users_20270108_2000.csv` was built beside newer chunks `_0` and `_1000`. No release had this bug.

**Cause.** Any multiples of five after a date counted as times.

**Fix.** The numbers must also be valid times of two, four or six digits, and not all thousands of four digits.

**Cost.** Zero-padded offsets that are all valid times, such as `000000` and `010000`, still count as times.

**Test.** `WholeExportTest.refusesStalePartWithRowOffsetAfterDate` and `refusesStalePartAfterPrefixWithDigits`.
