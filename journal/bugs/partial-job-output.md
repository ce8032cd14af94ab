# The partial output of a killed job went live

**Found by.** A model testing the builders (`ingest-1`, `ingest-K2`).

**Symptom.** `export/day=2/` was pushed although `export/_temporary` existed, because yesterday's `_SUCCESS` did too. Parts 0, 1
and 3 built without part 2. A part left from a larger export brought deleted keys back.

**Cause.** The check of the ancestors ignored modification times, and nothing looked at part numbers.

**Fix.** An ancestor's marker must be as new as the input's data. `PartNumberChecks` refuses a gap in the names of Hadoop, Spark
or Beam that no marker follows, and a series from 0 whose highest parts are over an hour older than all lower ones.

**Rejected.** Requiring `_SUCCESS` refuses most writers. Requiring it to be newer than the data refuses copies, which write it
first. Gaps are ordinary inside `name=value` directories, and in Spark's output with empty tasks, so an older marker is ignored
for Spark's names only if it fits another job in the directory.

**Cost.** Rewriting only the lowest parts of an export now needs a `touch` of the others.

**Undetectable.** A failed job that committed parts 0 and 1 of 3 and removed `_temporary` leaves the same names, bytes and times
as a complete job of two parts that writes no marker. Likewise, a stale part less than an hour old looks like one whose writer
finished early. No rule can refuse one and accept the other.

**Test.** `WholeExportTest`, and the cases `gap` and `appended` of `BuilderParityTest`.
The expected failures of the undetectable cases are `refusesFailedJobThatLacksOnlyItsLastPart` and `refusesStalePartThatIsLessThanAnHourOld`.
