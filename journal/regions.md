# Two regions from one build

## Problem
A second region had to build every table again. Copying the objects by hand moved whole files, could put the manifest first, and ignored suppressions.

## Copy

| Option | Verdict |
|---|---|
| `CopyObject` or bucket replication | Not built. It moves every file in full, in any order, and only within one provider |
| Copy only the patches, and let servers apply them | Not built. A new or repaired server needs whole files in its own region |
| **Apply each patch to the target's base, verify, and upload both** | Chosen |

On two local clusters, a rebuild of a million rows with one in twelve changed moved 2.0 of 20.9 MB. A copy that was killed after 11 of 64 files kept them.

A builder's marker has a random id, so a killed copy would have blocked its retry for an hour. All copies of a build write the same bytes, so they share one marker.
The target's manifest lists only the patches that it has; otherwise `verify` would fail once the base arrived later. The id's binding does not cover patches, so it is unchanged.

A copy cannot leave out suppressed rows, since its id names its files. Scanning the source first would move the whole build between regions, so each file is scanned after it
is produced and before its upload. If the list has changed by the end, the target's files are scanned again.

## Tokens of another cluster
A token is a bare number, so only one above every version of this cluster can be recognized.

| Option | Verdict |
|---|---|
| Put the cluster's id into the token | Not built. Every caller stores a `long` today |
| Fail once the coordinators have confirmed the routing after the call began | Exact, but takes up to a heartbeat of 1 s, the default timeout |
| **Fail once the routing's sources, with the extra ones that a waiting lookup adds, have replied, and one is in contact with the coordinators** | Chosen: one round trip |

The next number still waits, because a rollback issues and activates it in one step. A valid token now fails early only if this cluster issued two numbers within the 3 s for which
every asked server had been cut off. It would most likely have failed at its timeout then, and no answer is wrong.

## Cost
`plan` has no default prices, because they differ by provider and change. It knows no table count, so it assumes files of 32 MiB, which overstates the requests of large tables.
