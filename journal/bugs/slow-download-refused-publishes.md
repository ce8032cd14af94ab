# One slow download made admission refuse large publishes indefinitely

**Found by** a model following up leads (`leads-11`).

**How it showed.** A sample of 1 MiB lowered a server's stored rate to the minimum, and a refused publish produced no new sample.

**Cause.** Only later samples aged a measurement.

**Fix.** A measurement counts from 64 MiB on, and a low one expires after an hour. Its age is the file's modification time, so the format is unchanged.

**Tests.** `TransferTest.slowDownloadDoesNotLowerTheCapacityPermanently`.
