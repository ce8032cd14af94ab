# One file could stop the scrub, which also skipped manifests

**Found by** reading the code.

**How it showed.** In tests, a file that could not be opened kept all others from being scrubbed, and a damaged manifest stayed until a restart needed it.

**Cause.** `ScrubScheduler` retried its current file for ever, and knew only partition files.

**Fix.** Such a file is skipped for 10 s. `ManifestScrub` rewrites a damaged manifest from memory with its old modification time, so that the build's files stay verified.

**Cost.** Each manifest is read once per `scrub_interval`.

**Tests.** `ScrubFaultTest`.
