# A torn object or a corrupt inode was never repaired

**Found by** a model testing the servers (`server-9`, `server-10`).

**How it showed.** With a short, corrupt object in the bucket, 138 downloads failed although a peer had the file. With a corrupt inode, the disk became `read_only` again and again.

**Cause.** The peer resumed after the bucket's corrupt prefix and was charged for the wrong checksum, so the bucket always started.
A rename over a corrupt inode fails, which counted as a write failure of the disk.

**Fix.** `RemoteFile` records which sources supplied the bytes. After a wrong checksum, the earlier suppliers go last for as long as another source makes progress.
A first version had one level of suspicion, and never finished with a corrupt peer and a bucket that cuts every response; a source that alone gave a wrong file now ranks below one that may have.
If the rename fails, the file is stored as `NNNNN.partition.replacement`.

**Cost.** 0.3.0 takes that name for a temporary file, so after a downgrade it deletes it.

**Tests.** `FailureIsolationTest`.
