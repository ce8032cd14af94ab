# The scenario runner waited for results that it could not read

With 2,000 clients and 20 tables, the first host printed no summary. A load host's result had 2 MB, and `BlobStore.get` refuses an object
over 1 MiB unless the caller gives a limit. The runner took every `IOException` for an unreachable bucket, so it downloaded and
discarded the same record until its timeout of 30 minutes. Two loopback hosts reproduce it on e95a4f1a: 400 clients of 20 tables
give a record of 0.9 MB and a summary, and 600 give 1.15 MB and the timeout.

Records are now compressed and read with a limit of 1 GiB, an unreadable one is an error, and a timeout quotes the bucket's last error.
A host that is missing or has failed costs `host_timeout` and a line in the summary. Test: `SharedRecordsTest`.
