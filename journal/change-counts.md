# Counting what a build changes

## Problem
A build in which every value had become `[1]` passed the dry run and went live. `flipstore diff` shows that, but only if someone runs it.

## Where to count
| Option | Outcome |
|---|---|
| In the patch encoder | Rejected. It stops after 60 KiB if no patch is worthwhile, which is exactly the suspicious case, and it compares stored bytes, so it needs one partition count, alphabet and dictionary |
| The leader compares the builds at the publish | Rejected. It would read terabytes |
| Compare the finished builds in a third phase | Rejected. It downloads the new build again |
| Merge the sorted records with the decoded base while the file is written | Chosen. Both builders share that code, and the patch uses the same download of the base |

Only common and changed keys are counted; added and removed ones follow from the two record counts. If the partition counts differ, each
partition seeks to its first hash in the base's file. Without the seek, spreading one partition over 64 would have read the base 32 times.

Decoding the base is the cost. In a profile of a rebuild of 30 million unchanged narrow rows it took 18% of the CPU time, of which a fifth was a second unpacking of each key, since removed.
Comparing stored bytes where both files have one encoding would avoid most of the rest, but is a second merge to keep right, and was not built.

## Limits
A limit that passes when the counts are unknown is no limit, so these are refused: no base, an unreadable base file, a builder of 0.4.0, and counts against a build that is no longer live.
Two cases need no counts against the live build. A build with the live content digest changes nothing, and a build made during a swap is judged against that swap's build, which has passed the limits itself.
A leader of 0.4.0 would drop the limits from the policy, so setting one raises the feature level.

## Collapsed values
An exact count of the most frequent value needs a second pass, and a sketch of distinct values says little about "nearly one": 1% of distinct values are millions.
The first records of each partition are a uniform sample, so the builders count equal values among about 4,096 of them. A build is refused at 99% if the live one had at most 90%.
Under 100 rows nothing is judged.

Manifests of 0.4.0 have no such share. The builder reads the base anyway, so it records the base's share too, and the leader uses that if the base is live.
If a live build of 0.4.0 is not the base, as with `--base none`, the check is skipped.
