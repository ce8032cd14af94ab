# `plan` omitted the bucket requests of an idle leader

**How it showed.** An idle leader with 20 tables sent 855,000 requests a day to a slow bucket, and `plan` counted only the requests for files.

**Which.** The packets of a local cluster with one endpoint were counted for 60 s, once for each release. Both send the same, every three seconds:

| Requests | For |
|---|---|
| One `HEAD` for each table, and one for the servers | Snapshots that a backup of the bucket lacks |
| Eight `HEAD`s of publish records, one of each endpoint's marker, and a `GET` of `cluster.json` | The bucket's state in `status` |
| The last two again | The resignation of a leader that alone cannot reach the bucket |

That is 28,800 × (13 + tables) a day, or $11.56 a month for 20 tables at $0.0004 per 1,000.

**Fix.** `plan` counts them, for one table. Test: `PlanCommandTest.pricesGiveAMonthlyCost`.

**Not built.** Each way to send fewer makes a detection slower.

- Check the newest snapshot of each endpoint, and the others in turn. A backup that was copied during changes can have the newest and lack another, which would then take three seconds per table to find.
- List the snapshots. Their common prefix also has every file of every build.
- Let the resignation use the result of the status probe. It saves 2 of 33 requests, but each failing round would take two timeouts.
