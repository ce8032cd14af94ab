# A dictionary for values (file format 2)

## Problem
Identifiers were stored near their entropy, but a row of 20 columns took 342 bytes where Parquet takes 59, because every record repeats its column names.
The goals were 110 bytes for such a row, 25 for one of 64 strings and 33 for a list of segments, all with the key; no growth for identifiers;
one disk read; and decoding in 1 us for narrow rows and 3 us for wide ones.

## Options
Commit `45ca2ec1` holds the comparison as `ValueCodecExperiment`. Each option learns from 4,096 values and is measured on the others, up to 196,000.
The machine is a Xeon at 2.8 GHz that other builds were using; this is one run, and times varied by a third between runs. Cells are bytes per value, and microseconds to decode one.
The first four shapes are generated. The cities are GeoNames rows, and the packages are Debian's package records as JSON, with optional members and free text. Neither was used to design the codec, but both were among the inputs for its constants.

| | 20 columns | One of 64 strings | Segment list | Identifier | Cities | Packages |
|---|---|---|---|---|---|---|
| Raw | 415.8 | 53.0 | 44.4 | 16.0 | 88.3 | 828.7 |
| Alphabet (format 1) | 318.8; 1.16 | 33.0; 0.33 | 20.0; 0.19 | **12.0**; 0.09 | 72.2; 0.80 | 673.3; 2.6 |
| FSST: 255 symbols of up to 8 bytes | 118.5 | 7.0 | 13.3 | 15.3 | 30.6 | 436.3 |
| A dictionary per column, else an alphabet | 59.0 | **1.0** | 20.7 | 13.0 | 23.9 | 399.6 |
| zstd per value, trained dictionary | 88.7; 1.39 | 17.5; 0.30 | 27.2; 0.69 | 21.0; 0.34 | 36.2; 0.54 | 262.6; 2.2 |
| zstd per 4 KiB block, trained dictionary | 74.8; 23.6 | 3.7; 5.6 | 15.1; 23.2 | 12.2; 7.1 | 22.7; 14.8 | 249.6; 22.9 |
| **Huffman codes of symbols, per member** | **43.5**; 0.58 | 2.0; 0.07 | **11.5**; 0.16 | 12.7; 0.18 | **14.8**; 0.2-0.8 | **192.2**; 3.7 |

The FSST row is a simple implementation of its table and greedy parse, and the column row is arithmetic on the columns, so neither has a time.

- FSST misses the goal for wide rows, 135 bytes with the key: 218 bytes of names need over 30 codes, and a byte of an identifier costs 8 bits for its 6.
- Column dictionaries need a schema and a second codec for lists and text.
- zstd per block costs every lookup, also a miss, more CPU than the rest of it, and one changed row changes the whole block, which ends small patches.

## Decision
A value is a sequence of symbols with Huffman codes, and the last member name selects the code table. That one model contains the others:
a column of few values becomes one symbol per value, which includes the next name; an identifier becomes single bytes at 6 bits; a list becomes common substrings.
Only the trainer knows of JSON. The decoder is a state machine, so any bytes read back unchanged, and a wrong guess costs only space.

**One dictionary per build.** Training takes 0.1 s for narrow values and 0.6 to 2 s for wide ones, too much for each of 2,048 partitions, and a decoding table of 100 kB for each
would never be in the processor's cache. Each file still stores a copy, 8 kB for the wide rows, so it can be read by itself, and a process shares equal copies. A patch copies it from the base.

**The sample** is the records with the lowest hashes. It is uniform and does not depend on the builder, so both builders write the same files. A fifth of it is held out for the decision,
since a new dictionary always looks better than the inherited one on the values that it has learned from.

**Deleted rows.** A symbol can be a whole value, such as an address that four keys share, and an inherited dictionary would keep it after a purge. A higher minimum count only makes that rarer.
Learning anew whenever a symbol has gone would end the patches of any table with dates. So a symbol that the new sample does not use keeps its code and loses its text, and all other values keep their bytes.

**What the constants gained.** Letting a join wait while another in its context gains four times more took the lists from 12.4 to 11.4 bytes, and halved their dictionary.
A bonus for fewer symbols, from 0 to 1 bit each, changed no size by more than 1 byte in 12, and no time beyond the noise.

**Encoding** takes 2 us for the wide row and 11 us for a package, which is the price of this codec. I expected pointer chasing in the trie to be the cause, but flattening it into one array gained under a tenth.
A table of the bytes that start no longer symbol took identifiers from 0.27 to 0.10 us, and left the wide row unchanged.

## How a builder learns that format 2 is allowed
A builder needs only the bucket, and may run while the coordinators are down.

| Option | Objection |
|---|---|
| Ask the coordinators | Builders would need a token and a network path, and Spark the API client. |
| Read `cluster.json` | The documented permissions of builders do not include it, so an upgrade would need a second step. |
| A record under each table | A table's first build would not find one. |
| Raise the level at the first publish of such a build | A routine push would end the option of a downgrade. |
| **List a marker object** | None: every role can already list the bucket. If that is denied, the builder warns and writes format 1. |

The leader writes the marker with the level. A new cluster starts at the highest level, as Kafka's does, and an upgraded one needs `finalize-upgrade`.
The leader refuses a build of format 2 below the level, such as one from another cluster's bucket, even if every server could read it: they could still be downgraded.

## On a local cluster
A million generated rows of each shape, pushed from CSV into 64 partitions. The sizes include keys, descriptors, the index and the dictionary's copies.

| Bytes per record | Format 1 | Now | Goal |
|---|---|---|---|
| 20 columns | 342 | 62.0 | 110 |
| One of 64 strings | 50.7 | 19.6 | 25 |
| UUID and segment list | 40.4 | 31.8 | 33 |
| Cookie and id; 64 hexadecimal digits and id | 29.3; 44.6 | Still format 1: 29.7; 45.0 | No growth |

The column for format 1 is from earlier, larger builds, whose files had less padding for each record. With 8% of the rows changed, the patches had 8% of the bytes for the wide rows and 9% for the lists.

A cluster that release 0.4.0 had created kept format 1 after the upgrade, and wrote format 2 after `finalize-upgrade`, also from Spark. The command of 0.4.0 could then still `get` and `push`, the latter in format 1, and its `verify` reported "too new".

Jazzer ran for 90 s on files of both formats, 37,000 inputs, and found nothing; nor did the seeded cases.
