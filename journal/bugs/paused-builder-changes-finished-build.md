# A paused builder deleted or overwrote the build of its retry

**Found by.** A model testing the builders (`ingest-9`), and one following up on it (`followup-1`).

**Symptom.** An attempt with `--idempotency-key` paused before it wrote its marker. Its retry took the same id and was published.
The first attempt then deleted that build, or replaced it, and `verify` reported "intact".

**Cause.** The id was checked before the marker was claimed, and a finished build has no marker. Uploads, marker refreshes and the
cleanup were unconditional.

**Fix.** The id is checked again after the claim. Partition files, patches and the manifest are written with `If-None-Match`, and
an existing object must be equal. A builder whose marker was deleted or replaced writes no manifest. `verify` compares the
manifest with the id record.

**Rejected.** A check before each delete leaves a window, because the pause can fall between the two. A delete with `If-Match`
does not help, because equal input gives equal files. So only a builder that generated its id deletes its objects.

**Cost.** After a failure with `--idempotency-key` or `--build-id`, uploaded files stay until the coordinators delete them, and
that `--build-id` is refused until then. Each upload uses a new connection, as Spark's did. A file over 5 GB sends the condition
with its multipart completion, after a `HEAD`; that path was not run.

**Test.** `PausedBuilderTest` lets the retry finish before each request of the first attempt in turn.
