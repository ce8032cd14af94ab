# Who verifies a build

## Problem
On 1,008 servers, 20 tables took 154 s to swap, although none needed more than 15 s once it was published. Each publish waited about
7 s while the leader read 1 GiB of its build, and the benchmark published the tables one after another. The read was also a weak check,
because it covers 0.1% of a table of 1 TB.

The first guess was that the bundled blob service reports no SHA-256. That is wrong. On a local disk, 8320343 read 2.4 KB from it for two dry runs
of a 28.7 MB build. The service keeps the digest in an extended attribute, so it reports none if the file system lacks those or the files were copied into
its directory. Which of these applied to the large run is not known, so the fix must not depend on a reported digest.

## Options
| Option | Result |
|---|---|
| The blob service hashes every file that has no digest when it is asked for one | Not built. Without extended attributes it would read the whole build at each publish, and it helps no other store. |
| The builder records each file's ETag, and the leader compares one listing | Not built. It also removes the `HEAD` requests, but needs a new stored record, and the old path must stay for old builders and copied buckets. |
| The leader checks only sizes | Rejected. A version would be acknowledged before anything had verified the stored bytes. |
| The uploader reads a file back unless the store's reply repeats its SHA-256 | Chosen. It covers every byte, and runs on the Spark executor that wrote the file. |

A multipart upload is always read back, because its stored checksum is a digest of the parts' digests. The leader still reads, up to 1 GiB, the files that
have no reported digest and that no builder verified: those newer than the manifest, and those of release 0.1.0. A copied bucket can therefore still cause the read.

## Measurements
MinIO ran behind a proxy that removed the checksum headers from its replies. The build had 28.7 MB.

| | Read by the builder | Read by the leader |
|---|---|---|
| 8320343 | 0 | 28.7 MB |
| With the read-back | 28.7 MB | 0 |

The tables of a dataset, the listings of several endpoints and the benchmark's publishes now run concurrently. These three were not timed separately.
What remains is one `HEAD` for each file. A dry run of 20 tables took 2.8 to 5.5 s with 128 partitions each, and 10.3 to 14.0 s with 2,048. A command that checks nothing
took 1.0 and 3.0 s. The load average was 185 to 327 on 32 cores, so these are only upper bounds. If the requests matter on a quiet machine, the ETag option removes them.

## The runner's own cost
The runner started one `publish` JVM for each table. With `publish_through_api`, which `thirty-servers` and `thousand-servers` set, it calls the admin API instead,
so their checks are not comparable with earlier runs. A whole cluster with TLS ran on four pinned cores of a shared machine, with 20 tables of 128 tiny partitions.
In single runs, the checks took 6.0 s through the API, then 17.7 s with the commands, then 1.8 s through the API. Only the first of these swaps needed a download.
