# Spark ignored Hive's marker of the legacy calendar

**Found by.** A model testing the builders (`builders11-5`).

**Symptom.** The date 0001-01-01 of a Parquet or Avro file was stored as 0000-12-30.

**Cause.** Spark knows only its own markers, and since 4.0 takes any other file to be in the ISO calendar.

**Fix.** The builder sets Spark's rebase mode to LEGACY for such files, or to EXCEPTION if the input also has unmarked files. The user's options take precedence.

**Cost.** An input with both kinds of file is refused if it has a date before 1582 or a timestamp before 1900.

**Test.** `SparkFileChecksTest.convertsParquetDatesOfHivesLegacyCalendar` and `findsAvroMarkerOfHivesLegacyCalendar`.
