# The advice for a removed server named only its data directory

**Found by** a model testing the operator's tools (`operator4-7`).

**How it showed.** An operator erased what the guide and `decommission` named, and confirmed it. `purge --wait` succeeded, while the directories in `server.disks` kept every partition.

**Cause.** The leader records a server's disks by the id of its data directory, and the texts used that term.

**Fix.** The guide, the help of both options and the command's output name the directories in `server.disks` too.

**Cost.** None.

**Test.** `DecommissionHelpTest`.
