# One table's failing downloads blocked all other swaps

**Found by** a model testing the servers (`server-3`).

**How it showed.** With corrupt objects in one pending version, no server requested a file of an intact table until the first version was rolled back.

**Cause.** `DownloadScheduler` gave all threads to the first build, and within it to failed files before new ones. Each failure also delayed the starts of all builds.

**Fix.** After three failures in a row, a build goes behind all others and is guaranteed only one thread. Within a build, failed files go last, oldest failure first. The start delay is per build.
Ordering retries last would not suffice alone: 600 files that each stall once hold four threads for 12 minutes.

**Cost.** One download above `download_threads` for each failing build.

**Tests.** `FailureIsolationTest`.
