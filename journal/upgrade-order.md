# Upgrades in any order

**Problem.** The upgrade from 0.1.0 worked in only one order, and the Helm chart rolls in another. In the chart's order, 62% of reads failed. An upgraded follower that won an
election wrote state version 2, which the other two could not read, so its restart ended the quorum.

The decoders of 0.2.0 were read to find what they tolerate:

| Change | Effect on a 0.2.0 process |
|---|---|
| A new JSON property, a tagged routing field, or bytes after a `HELLO`, `HELLO_REPLY`, `ERROR` or `LOAD` payload | Ignored. A leader drops the property when it rewrites the document, and so does a follower that relays it |
| A new enum value, frame type, state document, format version or setting | An error |
| A new field of a request | Ignored, which is wrong for a condition or a dry run |

| Option | Outcome |
|---|---|
| A cluster-wide feature level that rises once every member reports support | Not built. No change in 0.3.0 needs it, and coordinators do not know all clients |
| An order of roles in the chart | Not built. Helm cannot order the update of separate workloads without hooks, and elections stay arbitrary |
| Only additions that 0.2.0 ignores, and new paths for new requests | Chosen |

CI has no old installation. It therefore compares the JSON records with a list generated from the jars of 0.2.0, and opens a fixture that 0.2.0 wrote.
`UpgradeOrderScenarios` runs the mixed releases themselves.

**What the first scenarios missed.** `--if-version` and `--no-replace` were added as fields of existing requests, so a 0.2.0 leader ignored the conditions. The scenarios passed, because they
used only commands that both releases have. Such requests now use a path that 0.2.0 lacks, and a scenario requires that they change nothing.

**Whose 404 counts.** An old follower answers 404 for a path that the leader has. The first rule blamed the leader if all coordinators answered 404, or if a redirect named one that did.
`upgrade-with-alternating-leaders` failed with it: with the only upgraded coordinator down, neither holds, and `wait` found no leader. A command now asks the coordinator that answered 404 for its role.

0.1.0 still needs its order. Supporting any order from it would mean writing state version 1 and speaking protocol version 1 again.

## From 0.4.0

**Problem.** A client switches to datagrams in the middle of an upgrade, and a firewall may then drop them. No scenario blocked UDP while releases were mixed, and none returned to the old release.
The hardest order has the coordinators last, because the first upgraded leader makes all servers offer datagrams at once.

These scenarios ran against e95a4f1a, on three cores that also compiled and ran other tests. Every run passed. A scenario allows errors only from the gateway's callers, during the gateway's own restart.

| Order | Answers with UDP open | With UDP blocked |
|---|---|---|
| Clients, coordinators, servers | 314,728 | 334,778 |
| Servers, coordinators, clients | 331,901 | 337,650 |
| Clients, servers, coordinators, and then `finalize-upgrade` | 215,317 | 204,495 |
| The same without `finalize-upgrade`, and back to 0.4.0 | 462,891 | |
| Alternating leaders | 515,869 | |
| Old clients throughout | 496,679 | |
| Commands first; commands last; one node at a time | 93,533; 86,488; 99,653 | |

**What was deleted.** A rolling upgrade now starts from 0.4.0, so the code for running beside 0.3.0 or earlier is gone: probes for old routes, the suffix `/conditional` in commands, a second lookup of a
rollback's key, defaults for fields that 0.4.0 always sends, the state of a retry that was recorded but not marked so, and the handshake's support for 0.1.0 and 0.2.0.
The test for each remark was whether a stopped cluster of that release could have left the case on a disk or in the bucket. If so, the code stayed.

| Looked like such code | Why it stayed |
|---|---|
| `settings.json` beside the snapshots | It keeps a freeze when the newest snapshot is damaged |
| The key's fingerprint in the build id of a `push` | Stored ids have it, so its reader stays, and the writer is one line |
| Leases of unknown duration | A restore has them too |
| The 75 s after which a purge counts a builder as stopped | It was chosen for 0.1.0, which wrote once a minute, but it also tolerates a paused builder |

Four known issues were facts that 0.3.0 never recorded. No change can fix them, so they moved to the upgrade guide, and their expected-failure tests were deleted.

**A wrong guess.** I made two fields of `LookupReportBatch` primitive, since 0.4.0 always sends them. `JsonCompatibilityTest` refused the changed types, and a missing field would have been read as 0. They are now required.
