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
