# Patches

## Problem
The swap deadline sizes the fleet, yet most rows are the same in two builds. Goals: 10% of the bytes when 8% of the rows
differ, 4 s/GB of builder CPU, 1 s/GB on a server to apply and verify, and under 10% of build time when everything changes.
SHA-256 takes 0.70 s/GB with the processor's SHA instructions, which leaves 0.3 for applying.

## Format
The starting design was one zstd frame per 256 KiB, with the base as its dictionary. Its prototype cost 12 s/GB in the
builder, because zstd searches for matches whose positions are known: with one seed, both files hold their records in
the same order. The prototype's record-level patch needed no search, but made servers run the partition writer (4.9 s/GB)
and made the writer's output a contract between releases.

The chosen format takes half of each. The encoder merges the two files' records; the decoder sees only "copy n bytes,
then replace, insert, skip or write zeros". `PatchCodecBenchmark` holds both codecs. One million records, 8% changed,
medians of three runs on a quiet 32-core AMD EPYC machine:

| | Size, 16+34 bytes | Size, 5+4 bytes | Encode, s/GB | Apply, s/GB |
|---|---|---|---|---|
| zstd, level 3 | 5.93% | 7.93% | 8.48; 8.68 | 0.26; 0.45 |
| Merge (`8daeae1`) | 5.82% | 7.78% | 0.73; 2.60 | 0.13; 0.42 |
| And one comparison for a run of fixed-size records (`0d84598`) | the same | the same | 0.47; 1.16 | the same |

The zstd baseline takes its dictionary from the proportional offset, not from the hash range. That is fair for small
records, but not for the `mixed` shape, where it gave 69-86% against the merge's 3.4%. The merge also keeps a native
library out of servers and the Spark jar. It gives up compression of new rows, and finds only a common prefix and suffix
inside a changed value.

An edit omits its length when it repeats the previous one, so most instructions have two bytes. Block metadata is always
sent, which is the floor at 0% changed: 0.8% of the file, and 2.5% with 9-byte records.

## Builder
`PatchBuildBenchmark` alternates builds with and without a base, against the blob service.

| 16 cores, 0.8 GB, 15 pairs | Added CPU, s/GB: median (range) |
|---|---|
| First version (`d2a2832`) | 4.3 (3.1-6.3) |
| With run comparison, and the proof by comparing bytes instead of SHA-256 (`7e652ad`) | 3.3 (1.5-6.3) |

Run comparison explains 0.26 of that gain; the new proof was not timed by itself. The rest of the cost is the download of
the base, its temporary copy, and the upload. Proving while encoding would avoid the copy, and was not tried.

When every value changes, keys still match, and the patch would be 55-75% of the file by arithmetic. The encoder estimates the size
from the first 60 KiB, a uniform sample, and stops above 50%. Large values follow the last block, so their references stand in for them.

A wrong lead: at 100% changed, some series showed the build with a base a whole second slower in every pair. Another showed
the same for the build without one. It did not recur with a fixed heap and a collection before each build, so it was
probably a full collection in every second build.

## Server
Base reads are not charged to the transfer budget. Charging them would halve the staging rate that admission counts on,
and the writes pace them one to one.

| 3 GB, no lookups | Staging, GB/s | CPU of the whole server, s/GB |
|---|---|---|
| Patch, files in memory | 1.98-2.25 | 1.8-2.3 |
| Patch, 8-core machines with their own disks | 0.72-0.98 | 1.7-2.4 |
| The same with 8 download threads instead of 4 | 0.72-0.87 | 1.9-2.6 |
| Full download on those machines | 1.15-1.30 | 1.9-2.1 |

`dd` on one of those disks writes 1.27 GB/s, and 0.71-0.93 while it reads as much. So a patch stages more slowly than a full
download where the disk is the limit and the network is not. In a profile, compiler stubs (SHA-256) took 42%, the kernel 19%,
copy stubs 17% and decoding 7%.

## Inheritance
Alphabets come from the base file's index, so builds of 1a36fec serve as bases. A partition count that a user chose is
kept too; otherwise one `--partitions` would cost the next push its patches. Without a publish record the newest build is
the base, because builders set up for 1a36fec may not read those records.
