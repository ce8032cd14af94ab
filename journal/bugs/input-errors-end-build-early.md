# A few seconds of 503 replies for an input failed the build

**Found by.** A model testing the builders (a lead of `builders4`).

**Symptom.** A fault of 4 s failed a build that read `s3://`, although its uploads retry for ten minutes.

**Cause.** Reads of the input, and the final listing that detects a changed input, had the default of five attempts.

**Fix.** Once the first listing has succeeded, the input's clients use the retries of uploads. The first listing keeps five attempts, so a wrong endpoint is still reported at once.

**Cost.** In a lasting outage, a build fails only after the retries of the read, and those of the listing that looks for a changed file: about ten minutes each.

**Test.** `InputRetryTest`.
