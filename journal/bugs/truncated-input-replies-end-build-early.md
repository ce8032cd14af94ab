# Three replies without a body failed a build

**Found by.** A model testing the builders (`builders5-6`).

**Symptom.** The build failed at once if the store closed the connection after the headers of each reply for an `s3://` input.

**Cause.** The SDK's retries end with the headers. A failed read of the body had three attempts without a delay.

**Fix.** Such a read is retried with backoff until it has made no progress for ten minutes.

**Cost.** A lasting fault of this kind is reported after ten minutes.

**Test.** `InputRetryTest.retriesRepliesThatEndAfterTheirHeaders`.
