# Assumptions about other systems

Tests share their author's beliefs about ZooKeeper, io_uring, Redis and S3. A reader who had not written the code compared
it with each system's source or documents.

## ZooKeeper (the source of 3.9.6)

| Assumption | Finding |
|---|---|
| The `zookeeper.*` names in `ZooKeeperProperties.applyDefaults` exist; a misspelled one is ignored | All exist |
| The log is synced by default | `FileTxnLog.forceSync` defaults to yes |
| A silent peer is dropped after the sync limit | Both sides set it as the socket timeout. Before synchronization the init limit applies, 3 s here |
| Reading a database can delete an empty last log | True, in `FileTxnLog`, so `MemberDisk` needs its symbolic links |
| A replaced coordinator needs only a DNS change | `QuorumCnxManager` resolves a peer's name again when it connects |
| A member that cannot write its log stops leading | `Leader` and `Follower` leave their loops when the server is not running |
| The 32-bit transaction counter cannot overflow into the epoch | `Leader` forces an election first |
| Errors arrive as exceptions | Not all: a failed snapshot or a busy election port exits the process. Coordinators need a supervisor, as the deployment page says |
| Every commit checks the header's version | All but one in 2^32: the version wraps through -1, which means "any". Not fixed: it matters only if leadership changes at that commit, which takes 16 months to reach at 100 commits a second |

## io_uring (liburing's issues 175, 766 and 838; Netty's source)

Netty was read at 5d67df637d, which is newer than the 4.2.20 in use, because that release's source jar was unavailable.

| Assumption | Finding |
|---|---|
| Opcode 22 is `IORING_OP_READ` | True. Netty requires Linux 5.9, which the docs did not state; they do now |
| A read of a file can give `EAGAIN` | True: issue 766 shows it for direct reads above 1 MiB, and values can be that large. The read is resubmitted |
| A read can be short, and gives 0 at the end of the file | True. The remainder is resubmitted, and 0 is an error |
| Any other error means a damaged file | Too strong for `ENOMEM`, but safe: the client asks another replica and the file is downloaded again |
| A submission made inside a completion handler is sent | True: the completion loop submits pending entries |
| A full queue loses nothing | A full submission queue is submitted first, and a completion overflow is flushed |

A server with 32 event loops still used io_uring as an ordinary user with `ulimit -l 64`, on Linux 7.3. Kernels that
count rings against that limit were not tried; the server's systemd unit removes it.

## Redis protocol (the same bytes sent to a gateway and to Valkey 9.1.0)

Of 32 request sequences, 18 got identical replies, among them nil, empty arguments, empty arrays, repeated keys and
transactions. redis-py 7.4.0 works in RESP2 and RESP3. No difference turns an error into nil or misaligns replies:

| Request | Valkey | Gateway |
|---|---|---|
| An inline command that ends in LF alone, or has quotes | Runs it | Protocol error. Netty's decoder requires CRLF. Now documented |
| A malformed command inside `MULTI` | An error at once, then `EXECABORT` | `QUEUED`, then the error from `EXEC` |
| `AUTH` when no token is required | Error | `OK` |
| `RESET`, `TYPE`, `STRLEN`, `TTL`, `COMMAND DOCS`, `COMMAND COUNT` | Runs it | Unknown command |
| `HELLO 3`, nested `MULTI`, `CLUSTER INFO` | | The same reply types, with other text |

## S3 (Amazon's multipart limits page; the `PutObject` reference as its SDKs reproduce it)

| Assumption | Finding |
|---|---|
| At most 10,000 parts of 5 MiB to 5 GiB, and no minimum for the last | True |
| A listing of uploads has at most 1,000 entries | True. It is paged, as are listings of objects. A prefix of 2,500 files on the blob service built completely |
| `If-None-Match` gives 412 for an existing object, and 409, to be retried, for a race | True |

The handling of 503 was read only in our code, which uses the SDK's standard retry strategy. The main job on MinIO is in
[blob-store.md](blob-store.md). Nothing has run against Amazon S3.

## Maven

The one false assumption that broke a feature was that a module runs with the library versions that its tests had.
ZooKeeper's commons-io 2.17 replaced the input module's 2.20 in the distribution, so **every gzip input failed** with an
`IllegalAccessError`. The root POM now manages that version, the distribution's build refuses any such downgrade, and
`BuildCommandsTest` reads gzip and zstd through the installed command.
