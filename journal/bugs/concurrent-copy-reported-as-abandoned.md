# The slower of two copies of one build failed as abandoned

**Found by** a model testing `copy`.

**How it showed.** Of two copies that overlapped, one exited with 1 and said that its marker was deleted, although the target had the whole build.

**Cause.** Copies of one build share a marker, and the first to finish deletes it.

**Fix.** A copy that has lost its marker succeeds if the target has the build's manifest.

**Tests.** `BuildCopierTest.copySucceedsIfAnotherCopyFinishesFirst`, `copyFailsIfItsMarkerIsDeleted`.
