# `purge` deleted newer unpublished builds if the bucket had lost the live build

**Found by** a model testing the operator's tools, as a lead from reading the code.

**How it showed.** In a test, the loss of the live build was accepted, and a purge deleted the newer build that waited for its publish.

**Cause.** The cutoff was the live build's creation time, which only the bucket supplied. Without it, every build counted as older.

**Fix and cost.** The time then comes from the coordinators' state.
If a restore has found no creation time either, the build's first publish is an upper bound, and later builds are kept as newer. Nothing orders an earlier unpublished build: deleting it may lose a new build, and success would be false if it is old. So the purge keeps it, names it and fails, until a build is published or the table is dropped.

**Test.** `PurgeCutoffTest`.

Another lead of that report no longer holds: an accepted loss does not hide a later loss of another endpoint, because that endpoint's marker is then missing (`EndpointLossTest.acceptedLossDoesNotCoverALaterLossOfAnotherEndpoint`).
