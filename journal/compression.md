# Compression

## Problem
Bytes per server size the fleet, and real keys and values are often hexadecimal, UUID or base64 text. The goal is 0.8x raw
on such data with no loss at p99, with no setting for the user.

## Options
- **Alphabet packing.** Each field is a number in the base of its partition's alphabet. The search packs the requested key
  once, compares packed keys and decodes only the value that it finds.
- **zstd per block**, level 1, with as many records as fit in 4 KiB after compression; also with a trained 4 KiB dictionary.
  Commit `7b2983f` holds it as `ZstdExperiment`.

One partition with 32 MiB of records; uniform keys, 30% absent; 32-vCPU AMD EPYC virtual machine; ranges over three runs.
Times are a lookup's CPU time, with a memory copy in place of the disk read. JSON is a UUID key with an object of a UUID
and two integers.

| Data | Encoding | Size | Mean us | p99 us |
|---|---|---|---|---|
| UUID | raw | 1.018x | 0.8-1.1 | 1.4-1.7 |
| UUID | **packed** | 0.533x | 1.0-1.4 | 1.7-2.0 |
| UUID | zstd | 0.547x | 7.0-9.3 | 8.8-10.5 |
| UUID | zstd, dictionary | 0.551x | 7.6-10.2 | 10.7-11.5 |
| JSON | raw | 1.032x | 0.8-1.0 | 1.4-1.6 |
| JSON | **packed** | 0.612x | 0.9-1.3 | 1.3-1.9 |
| JSON | zstd | 0.423x | 11.5-16.4 | 17.7-18.6 |
| JSON | zstd, dictionary | 0.445x | 11.3-11.5 | 17.3-18.5 |
| Hexadecimal | zstd (packed: 0.509x) | 0.537x | 7.1-9.9 | 10.4-12.5 |
| Base64 | zstd (packed: 0.760x) | 0.790x | 7.2-7.7 | 9.4-11.0 |

## Decision
Packing is smaller than zstd on all three identifier shapes, and adds at most 0.4 us at p99 to a disk read of about 80 us.
zstd adds 6 to 15 us of CPU to every lookup, misses included, which is more than the read itself costs in CPU.

The dictionary was expected to help and did not: random identifiers have nothing to match, and the field names repeat
within a block anyway.

zstd does win on JSON, by 31%, because packing does not remove repeated field names. If such tables come to dominate a
fleet, a per-partition table of common substrings, decoded per record, is the next thing to try. [Format 2](value-dictionary.md) has one.

## Details
- Whole bits per symbol would give UUIDs (17 symbols) 0.625x and padded base64 (65 symbols) 0.875x, which misses the goal.
  Groups of 8 symbols as one number give 0.516x and 0.766x.
- One binary value would spoil an alphabet for the whole partition, so each field has a raw fallback. Its flag takes no
  bits in blocks where all records agree.
- The first records in hash order are a uniform sample, so the writer chooses alphabets in its single pass.
