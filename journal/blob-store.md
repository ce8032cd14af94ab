# The S3 client and the blob service

## HTTP client

Servers download beside lookups on one or two cores with 64 MiB heaps, and must be able to cancel a download. The first
guess was the SDK's URLConnection client, as the lightest. A throwaway program read a 260 MB object from the blob service
on a busy 32-core machine, three runs of each, alternately (the abort once):

| | URLConnection | Apache 5 |
|---|---|---|
| Main thread CPU until the first reply, no class-data archive | 0.94-1.11 s | 1.21-1.22 s |
| CPU per downloaded GB, kernel included | 0.56-0.65 s | 0.52-0.59 s |
| Garbage per GB | 346 KB | 282 KB |
| Aborting a blocked read, with a 5 s socket timeout | 4,704 ms | 3 ms |

URLConnection's abort waits for the blocked read. Apache 5 won for that reason, at about 0.2 s of start-up. A download of
100 MB/s costs about 6% of a core. The Netty and CRT clients were not tried.

The socket timeout is per client and must be long, since a server is silent while it syncs an upload. So a timer
enforces each download's progress timeout. Several endpoints share the one client through a per-request endpoint provider.

Turning chunked encoding off looked simpler, but S3Proxy's source shows that it buffers a signed, unchunked body in its
heap, up to 128 MiB. It stays on.

## fsync

S3Proxy writes a temporary file and renames it, with no fsync.

| Option | Verdict |
|---|---|
| Sync file and directories after the backend returns | Keeps what was acknowledged, but a power loss can leave a truncated object under its final name. A truncated publish record could never be replaced |
| Write to a staging bucket and rename ourselves | Bypasses S3Proxy's locks and key validation |
| Sync inside the rename, through a delegating file system | Correct, but S3Proxy renames under a store-wide lock, so one large upload would stall other requests |
| The same, and sync earlier, when S3Proxy sets the finished file's mode; directories after the lock | Chosen. If a later S3Proxy changes that order, the sync in the rename still runs |

These were judged from the source, not timed. `DurabilityTest` checks the order of syncs and visibility.

## What went wrong

- An unsigned request could list the bucket: S3Proxy maps file modes to ACLs, and the directory had mode 0755. The first
  fix overrode the two read ACL calls. Its test, with mode 0777, then showed that unsigned writes use a third. Unsigned
  requests are now refused before any ACL is read.
- MinIO drops the connection after a 412. With 16 racing conditional writes, one failed five attempts in a row with "failed
  to respond". Conditional writes now send `Connection: close`, and the test passes.
- MinIO lists incomplete multipart uploads only for a whole key, so deleting a build does not abort them there. Only files
  over 5 GB use multipart, so this stays.

`bench swap` on MinIO (6 servers, 2 million keys, 5,000 lookups/s, two swaps and a rollback) checked 336,899 answers with
no wrong answer, regression or error. To repeat the client test against a server that has the bucket `bucket` and the
credentials `access` and `test-secret`:
`bin/maven -pl blob-service -am package -Dtest=BlobStoreContractTest -Dflipstore.test.s3.endpoint=URL`.
