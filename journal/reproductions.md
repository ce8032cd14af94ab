# Running the testers' reproductions again

**Problem.** Models that wrote none of the code left 123 scripts, each of which shows one bug of release 0.3.0 or 0.4.0, and further ones that run against a mock of S3. Only nine had run since datagrams, the client cache,
zones, the input history and the new retry policy were added.

**Method.** All 123 ran against e53b08c5, three at a time on three cores, at times beside a build. Seven that failed there ran again alone on those cores, against code that also had the fix of `suppress`.
No limit or timing of a script was changed.

## Results

112 passed in the first run, and none showed a new bug of the product. The other eleven:

| Script | First run | Class | Evidence |
|---|---|---|---|
| `followup-k14` | An old version outlasts a shortened deadline | Documented, and shows in 0.4.0 | A shortened deadline applies only once every server has reported |
| `operator-k9` | A rollback in a bucket outage is lost by `restore --force` | Documented, and shows in 0.4.0 | Its other cases, the drain and the idempotency key, pass |
| `clients-10` | The zone's server got 4 of 300 lookups | Depends on changed behaviour | It asks for one key, which the client cache now answers. With 300 distinct keys, that server got 300 and the other zone 2 |
| `history-1` | `drop` timed out | Starved | Passes alone. Its error began with "No coordinator leader answered", which [is fixed](bugs/suppress-fails-on-slow-bucket.md) |
| `leads-1` | The download ended before the fault | Starved | Passes alone |
| `leads-3` | A second zone flipped before the fault | Starved | Passes alone |
| `leads-10` | Its proxy missed a request | Starved | Passes alone |
| `stress-9` | Batches failed before the fault | Starved | Passes alone |
| `stress-10` | The slowest error took 4.7 s | Starved | Alone it took 822 ms, against a limit of 900 |
| `ingest-K33` | Quoted line breaks took 2.6 times the CPU time | At its limit of 2.5 | Alone it was 11.5 s against 4.7 s, or 2.45 times. [The fix](bugs/large-pages-and-long-fields.md) measured 2.3, and the bug 7.4 |
| `stress-7` | Lookups failed before the fault | Not evaluated | It shows in 0.4.0, and three shared cores did not carry its load |

`stress-8`, which shows in 0.4.0, passed once: no lookup failed in a pause of 423 ms.

## The object store

These scripts give no verdict. A copy of their mock got `DeleteObjects`, and `serial-deletion` counted those requests. Each ran once, on the same busy cores.

| Script | Release 0.4.0, as its tester reported | Now |
|---|---|---|
| `publish-throttled`, 5 s of 503 | The publish failed after 0.4 s | It waited, named the 503, and went live |
| The same, 30% of the requests for 2,048 partitions | Every publish failed | `push` went live in 208 s, and a further check of all files passed |
| `credentials-expire-in-retry` | The build failed | Uploads and reads used the new credentials within 2.6 s |
| `parent-listing`, a million other objects | 1,004 and 1,002 listings, and no heap at 256 MB | 7 and 21 listings, and both built |
| `serial-deletion` | 56 s for 2,048 partitions, and 57 s for a small purge beside it | 4.0 s with four batches in all, and 3.7 s |
| `short-retries` | Two builds failed, and one lost a patch | All built, with all patches |
| `input-region`, `empty-decimal`, `paimon-false-marker` | Refused | Built |
| `nested-key` | MongoDB's keys were JSON objects | That is refused, and `--key '_id.$oid'` and `Item.id.S` build |

**Left as it is.** An idle leader with 20 tables sends 855,000 requests a day to the bucket, nearly all of them checks that its snapshots exist. Release 0.4.0 sent 829,000.

**What the scripts missed.** They passed although a first build [accepted a failed rerun](bugs/first-build-accepts-failed-rerun.md). Restoring the unit tests' earlier cases found that.
