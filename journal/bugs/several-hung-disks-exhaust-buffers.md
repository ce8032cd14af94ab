# Several hung disks exhausted the buffers of the others

**Found by** reading the fix of [one hung disk](hung-disk-blocks-healthy-disks.md).

**How it showed.** With four hung disks, a large value on a fifth disk got no buffer.

**Cause.** Each disk could hold a fixed quarter of the budget for large values, and the buffer of a running read cannot be reclaimed.

**Fix.** A disk may hold an eighth of what all running reads leave, and one more buffer. Each further hung disk therefore gets less, and a disk without running reads is limited only by the total.

**Cost.** With the full budget of 256 MiB, one disk reads about 25 MiB of large values at once instead of 64 MiB. Not timed.

**Open.** Each hung disk still keeps one buffer, so fourteen that hang on values of 15 MiB fill the budget. Exceeding it instead could exhaust the direct memory that all replies need.

**Tests.** `ReadPathFaultTest`, with four and ten hung disks; `fourteenHungDisksLeaveBufferBudgetToAnotherDisk` is expected to fail.
