# Disk health, identities and the reserve

## Problem

0.2.0 judged a disk in four places: a read check, a one-minute penalty after a failed write, a map of problems, and a set of scanned disks.
Admission, purge and `status` each saw a different subset. These scenarios failed on `8320343`, on real processes:

| Scenario | Result on `8320343` |
|---|---|
| `purge-with-unmounted-disk` | `purge --wait` exited with 0 while the hidden disk held the build |
| `shut-down-file-system` (ext4, `open` gives EIO) | The disk was not reported within 60 s. The check took every failed `open` for a lack of descriptors |
| `freeze-file-system` | The disk was not reported within 60 s |
| `publish-partition-that-fits-on-no-disk` | A partition was admitted to three disks that each had room for three quarters of it |
| `reserve-free-space` | 64 MiB of each 2 GB disk was reserved |

## One state

`DiskHealth` holds all evidence and derives one state.

- **Read-only is a state of its own.** Treating hung writes as a failed disk would drop readable files for the length of a snapshot's freeze.
- **Timeouts count timer ticks.** A paused process then needs no confirmation delay to avoid blaming its disks.
- **The write probe does not sync,** to avoid a cache flush every second. Real writes and syncs are timed too. The probe's effect on the lookup tail was not measured.
- **Errors are classified by errno.** The JDK gives only `strerror` text, so `Errno` asks libc for the same text. A control `open` of another file was
  rejected without a trial, because descriptors can be freed between the two calls.

Detection alone does not end a stall, because other work waited behind the hung write: its own download, patches whose base is on that disk (they share its
pacer), the scrub's timestamp update, and the heartbeat loop's write of `routing.bin`. The last was missed in `e9138d3`: in `freeze-data-directory`
the swap finished, but the server stopped sending heartbeats and `status` never named the disk. `StateFileWriter` now stops waiting when the disk has a fault.

## Identities

`disks.json` in the data directory records each disk's id and mount point. Requiring every path to be a mount point was rejected: it breaks working
configurations, and does not cover a disk that was removed from the configuration. A record in the coordinators' state would need a format that 0.2.0 cannot read.

The first start after an upgrade cannot distinguish a new disk from an unmounted one, so it assumes the second. Two cases remain undetectable: a disk that is
unmounted when it is first listed, and one that is unmounted when the data directory is lost.

## Admission

The server chooses each file's disk, so the leader cannot simulate the packing, and does not know where evicted files lie. Reporting each build's bytes per disk would
enlarge every heartbeat. `DiskSpace` uses a bound instead: any order of downloads succeeds if every disk but one may leave one partition's size unused.
It can refuse a build that would fit exactly, which matters only when partitions are nearly as large as disks.

## Reserve

In [the 30-server run](thirty-servers.md), admission and downloads had the same limit, so any growth of other files made the last downloads fail. A larger
single limit would fail in the same way. Admission now leaves 5% of a file system free, up to 4 GiB, and downloads may use half of that. The cap keeps a large, shared,
mostly full disk usable. Both figures are judgments; that run has not been repeated with them.
