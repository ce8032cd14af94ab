# Spreading the lookups of small tables

## Problem

The partition count followed the bytes alone, so a table of up to 48 MiB had one partition, and one server in each replica group answered
all its lookups. Small tables are often the busiest: every request reads an opt-out list. At 90% of six servers' disk capacity, a table
of a million rows failed 43% of its lookups.

## Options

Six servers in three zones, a million rows, no cache, and 2,160 uniform lookups a second for 10 s. All processes shared three cores of a busy machine.
The variants ran in turn, three times each, on the same code.

```
run-scenario overload-disk variants= overload_percent=0 server_cores=0 load_cores=0 node_settings=lookup.threads=1 zone_round_trip_micros=0 \
  keys=1000000 servers_per_host=2 clients=3 disk_read_limit=400 rate=2160 warm_up=10 echo_steps= steps=wait:10 partitions=1
```

For these runs, `DiskLimit` was changed to give each server its own limit of 400 reads a second, as if it had its own disk. My first attempt used the
runner's limit for all servers together, and one partition failed nothing under it, because a shared limit does not depend on who reads.

| Option | Failed of 21,600 | p99 in ms |
|---|---|---|
| One partition | 9,651; 9,723; 9,751 (45%) | Failures |
| **64 partitions** | 0; 0; 0 | 10.0; 6.4; 4.8 |
| One partition with a replica on every server, emulated with `groups_per_zone=2` | 0; 0; 0 | 5.2; 4.6; 3.6 |

More replicas were better in each pair of runs, since a client can choose the less busy server of its zone. They also spread a single hot key
and a table of ten rows, which partitions cannot. Their cost grows with the fleet, however. This is arithmetic for a table of 20 MB, with three zones of two groups:

| Per version | One partition | 64 partitions | A replica on each of 300; 1,000 servers |
|---|---|---|---|
| Files on servers | 6 | 384 | 300; 1,000 |
| Bytes downloaded and stored | 120 MB | 122 MB | 6; 20 GB |
| Replica entries in every client's routing | 6 | 384, or 0.6 to 1.2 KB | 300; 1,000 |
| Servers whose readiness changes the routing | 6 | Up to 384 | All |
| Change | | One function of the builders | Placement, coverage, repair and replica selection assume one owner per group |

More partitions were chosen. They also work with the servers, coordinators and clients of every release.

## How many

A builder does not know the fleet, and a staged build may outlive its size. The cap of 64 covers every server of a group of 50, as in a fleet of 300.
With 200 small tables that is 12,800 partitions, a quarter of what [metadata-scale.md](metadata-scale.md) ran.

The count follows the rows and not the bytes, because a list of 20,000 short keys has only 160 KB. A fixed minimum for all tables was rejected on paper:
a table of two rows would cost 384 synced files. With at least 1,024 rows each, a partition of typical rows also exceeds the 16 KiB below which it gets no patch.
**A table of under 2,048 rows therefore still has one partition**, unless `--partitions` says otherwise.

Measured with `flipstore build` on three cores against a mock of S3 on loopback, with keys of 32 hexadecimal digits:

| Rows | Partitions | Seconds, three runs | File bytes | Requests of a first build; of one with a base |
|---|---|---|---|---|
| 20,000 | 1 | 0.9 to 1.0 | 389 KB | 16; 21 |
| 20,000 | **16** | 1.0 to 1.1 | 467 to 475 KB | 31; 96 |
| 1,000,000 | 1 | 1.9 to 2.0 | 19.5 MB | 16; 21 |
| 1,000,000 | **64** | 1.9 to 2.3 | 19.9 MB | 79; 336 |
| 1,000,000 | 256 | 2.3 to 2.8 | 21.1 MB | 271; 1,296 |

A publish adds one `HEAD` for each partition, and each replica one `GET`. Each partition also takes about 1.3 KB of index memory: 34,323 cities went from 2.1 to 42.6 KB.

## Existing tables

A build inherits a count that its base's user chose, and no manifest records whether one did. A count that the old rule could have given is
taken for a default, so the table is spread by its next build, which has no patches. A user who wants such a count, such as 1, must pass it each time.
An older builder takes the new count for the user's choice and keeps it, so the two do not alternate.
