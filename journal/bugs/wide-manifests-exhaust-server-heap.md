# Wide tables exhausted a server's heap

**Found by** a model testing the column limit (`client5-3`).

**How it showed.** A server with a heap of 160 MB exited with `OutOfMemoryError` at 14 builds of 16,383 columns and 12 rows.

**Cause.** A server kept each build's decoded manifest, with the name and the statistics of every column, only to rewrite a damaged file.

**Fix.** It keeps the file's compressed bytes for that, and a manifest without the columns for everything else.

**Test.** `CompactManifestTest`, which tests new code. The report's script is the evidence for the heap.

**At a restart,** such a server still ran out of heap with 18 builds, because its scan decoded 16 manifests at once. Manifests above 256 KiB are now decoded one at a time, outside the time limit of a disk read. The evidence is the same script with a restart added.
