# A restarted coordinator could not copy a state above 15 MB

**Found by** a model testing the coordinators (`core-4-coordinator-cannot-rejoin-large-state`).

**How it showed.** With three wide tables, a restarted follower stayed at its start gate.

**Cause.** The copy of a database is one Base64 string in JSON, and Jackson refuses strings above 20,000,000 characters by default. A large routing in a witness or a lease override had the same limit.

**Fix.** The shared mapper has no limit on strings, because its callers bound whole documents. The copy also has a timeout of 15 s instead of 3 s.

**Cost.** A peer that hangs during the copy delays the start gate for longer. A coordinator of release 0.3.0 keeps the old limit.

**Tests.** `JsonTest.readsBinaryValueOfAnySize`.
