# Following the guides of 0.5.0

**Problem.** A user starts from a fresh clone or the tarball, and types the manual's commands as they are written. A model did that at commit 3e10c055, on three cores of a busy machine, so the latencies are left out. Each row is one run.

| Followed | Result |
|---|---|
| The README's `demo` and "Serve a table" | As written. The demo took 128 s with its build, and checked 65,499 answers. |
| [Deploy](../docs/guide/deploy.md) from the tarball: TLS, three zones, seven servers, a swap and a killed server under load | 123,599 answers |
| [Zones and servers](../docs/guide/operate.md) under load: two zones added, one removed, two servers drained, and a lost zone removed during a swap | 165,202 answers. The drained servers downloaded nothing, and the third got their 33.9 MB once. `status` named the lost zone, and the swap finished within seconds of `zone remove`. |
| A new zone limited to 100 kB/s, and another while the bucket was down | 43,561 answers. The first stayed `filling` while a publish went live. The second became active 11 s after its start, with all 50.8 MB from peers. |
| [Regions](../docs/guide/regions.md), on two local clusters | With 2% of the rows changed, `copy` moved 282 kB of 7.1 MB. A killed copy could not be published, and resumed with 15 of 64 files. A dataset was refused until the target suppressed the same key. |
| [Upgrade](../docs/guide/upgrade.md) from 0.4.0, one process at a time, with clients of both releases | 118,958 answers, through a swap and a rollback. A server and a coordinator returned to 0.4.0 before `finalize-upgrade`, and refused to start after it. |
| [Limit a caller](../docs/guide/manage-access.md#limit-a-caller) | A token limited to 300 keys/s offered 978, and got 299 answers per second. The rest failed with `RateLimitedException`. |
| `suppress`, `purge`, `drop`, `diff`, `export`, `top`, `--explain`, fields, `CHAIN`, Delta Lake and Iceberg, `plan` with prices | As written. `plan` printed the figures of the sizing page. |

No checked answer was wrong, and only the limited token's lookups failed.

## What differed
- A new zone [reported a lack of disk space](bugs/new-zone-blamed-disk-space.md) while its servers joined.
- `plan --help` called 30,000 lookups/s half of one core's rate, which invites multiplying it by the cores. Over a network, it is half of [a four-core server's limit](fleet-limits.md#six-four-core-servers). The value stays, and its description changed.
- The regions guide said that a version token that is far ahead fails at once. One 38 versions ahead did, and one a million ahead waited for its timeout, as the client reference says.
- After `finalize-upgrade`, a server of 0.4.0 says only that `routing.bin` has format version 2.

## Not followed
The systemd units and `useradd`, Amazon S3, and lakehouse tables other than the Spark-written test fixtures. Nothing competed with the `batch` caller, so its priority had no effect to observe. Recovery at full size is in [the fleet's limits](fleet-limits.md).
