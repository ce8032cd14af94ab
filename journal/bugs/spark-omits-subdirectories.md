# Spark omitted files at a second depth

**Found by.** A model testing the builders (`ingest-2`).

**Symptom.** `late/c.csv` beside `a.csv`, or `corrections.csv` beside `region=eu/`, was left out with exit code 0.

**Cause.** Flipstore listed the input recursively, but gave Spark only the directory.

**Fix.** Text files are read from Flipstore's own listing. For other formats the lookup is recursive if there are no directory
columns, and `inputFiles` must equal the listing. That comparison alone is too weak, because Spark's index of a partitioned input
is not the set of files that it scans. So all files must also have the same directory columns.

**Test.** `BuilderParityTest`: `late_batch`, `two_depths`, `nested` and `depths`.
