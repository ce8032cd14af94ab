# A restart deleted all partition files if two paths named one directory

**Found by** a model testing the servers (`server-5`).

**How it showed.** The data directory was a symbolic link to a listed disk. After a clean restart the server had no partition files, and reported ready.

**Cause.** `Volumes` compared paths as text. Both volumes scanned the same files, and `LocalFiles.addFile` deleted the second of each pair as a duplicate.

**Fix.** `DirectoryLocation` identifies a directory by the inode of its nearest existing ancestor, so that links and bind mounts give one volume.
That cannot cover a disk that hangs at the start, or a link below the directory. So the deletion checks too: a duplicate with the same inode, or with the same disk id and name, is only closed.
Refusing a repeated disk id was rejected, because a copied data directory has one too. Of two distinct duplicates, the verified one now stays.

**Cost.** A disk that hangs delays the start by up to 5 s more. Duplicates on a copy of a disk stay until their build is deleted.

**Tests.** `IntactFilesTest`.
