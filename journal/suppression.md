# Suppressing keys

**Problem.** A model acting as a platform engineer tried to delete one person. That took a rebuild, the purge destroyed the rollback target, and the next stale export brought the person back.

| Question | Options | Choice |
|---|---|---|
| Where the list applies | Per table, at once; per version | Per version. The first needs no swap, but one number would then give two answers, and clients could see a key return from a slower server. |
| Record of a change in progress | A queue of requests; only the newest list, with "a served version has an older one" as the condition | The condition. Batching, failover and restore then need no code of their own. |
| Files | One sorted file (160 MB for each change); 256 hash ranges (0.6 MB for one key, but all 160 MB for 2,000); segments of up to 2^20 hashes that merge by size | Segments. Three keys added to 9,999,003 changed only a segment of 116 bytes and the manifest of about 430. Removing one key rewrites one segment, 16 MiB at most. |
| Hash | XXH3-128, which can be inverted for short keys; HMAC-SHA-256; SipHash-2-4-128 | SipHash. Its first word, at about 45 ns, is enough for the filter. |
| Who edits the list | The command, with a conditional commit; the leader | The leader for up to 10,000 keys, so that a service needs only HTTP and concurrent requests do not conflict. The command for more, since each request would reread the list. One class does both. |
| Late deletion by the cleanup | Names from the content alone; a nonce in each file | The nonce. Suppressing, unsuppressing and suppressing a key would otherwise reuse a name whose `DELETE` may be on its way. |
| A download behind a suppression | Two downloading versions; the retry of an automatic rollback | The retry. With two, a new leader could never grant the first lease on the lower one. The routing omits a reserved retry, so servers would delete its files; it now has the build as version -2. |
| The version's kind in `status` | A new constant; `publish` and a flag | The flag. Release 0.4.0 fails on an unknown constant, which would stop its `push`. |

**Wrong guesses**, from the simulation's first 500 seeds:

- A suppression moves no partition, so a zone with a gap flipped once its live servers had the list. That broke P4 in 37 seeds: a server that the leader cannot hear may still serve its zone. Such a zone now waits for the repair.
- Suppressions 2.5 s apart each postponed the flip of an unreachable zone, which needs 3 s without a flip. Its clients kept an old list for as long as they went on.
- An automatic rollback got a list that no server had yet, while the bucket was down. Servers now load the newest list as soon as the routing names it.
- The checker took the deadline of a renumbered version from its new number. It now follows the inherited one. It also exempts a flip of an unreachable zone for a suppression, as for a rollback.

Of 3,000 further seeds from 2,310,000, one failed: the checker did not follow the last publish to its new number.

**Measured** on three cores of a busy shared machine.

| | Result |
|---|---|
| `suppress --wait` of one key, with all 10 processes of a cluster with TLS on those cores | 8.1, 7.8 and 6.4 s on a short list; 7.2, 5.9 and 4.9 s on 10 million keys. About 2 s of each start the command, and 1 s waits for client caches. |
| 9,999,000 keys in one command | 63 s on that cluster. 23 s with one server, no version to serve, and the optimizing compiler in the command |
| 40 requests of one key from 20 callers of the admin API, just after the start | 19 s, with one retry a second after status 503. The leader edits a list for one request at a time, so many keys belong in one request. |
| One check, between two reads of the clock so that nothing overlaps it | 45 ns with one key; 380 to 490 ns with 10 million, most of it one miss in the 30 MB filter |
| A server's CPU time per lookup at 15,000/s (`bench server-cpu --udp`, alternately) | 55, 53 and 50 µs without a list; 53, 53 and 47 µs with 10 million keys |
| Rebuilding the filter of 10 million keys, for each change | 0.16 to 0.24 s |

So the check costs about 1% of a lookup at that rate, which is nine times a server's share of the main job. Beside the 6 to 13 µs of a [saturated server](datagram-server.md), the same 0.4 µs would be 3 to 7%.
Loading the filter's words for a whole batch, as for the record cache, would hide part of that, and was not tried.

**Left as it is.** Lists are downloaded without pacing. Admission does not check that servers have the memory for one. Builders of release 0.4.0 keep the rows, and its `get --build` shows them.

## A failure of the promise check
In one run of all 140 scenarios, `suppress-during-download` failed: `suppress --wait` exited with 1 and asked to be repeated, because the bucket had not recorded the new version. The scenario saturates the bucket's link at 3 Mbit/s.
No answer was wrong. The message also starts with "No coordinator leader answered", which misleads. [Both are fixed](bugs/suppress-fails-on-slow-bucket.md).
