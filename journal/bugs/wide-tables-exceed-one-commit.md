# Six wide tables exceeded one commit, and no leader could commit again

**Found by** a model testing the coordinators (`core-5-wide-tables-exceed-one-commit`).

**How it showed.** With six tables of 16,000 columns and 375-character names, one coordinator restarted while another was down. Every term then ended at its first commit, and all lookups failed after one lease.

**Cause.** The limit on columns applied to one dataset, but a gap in the history or a new zone rewrites every table in one transaction, which ZooKeeper limited to 64 MiB.

**Fix.** A transaction may take 256 MiB, which also frees a cluster that is already stuck. A build whose columns grow is refused if one version of all tables would then take over 48 MiB.
Tables with up to 4 KiB of names are exempt, so that wide tables block no narrow one.

Spreading the change over several transactions was rejected. A crash between them would leave tables, servers and request ids from different commits.

**Cost.** A member of release 0.3.0 still cannot lead a commit above 64 MiB, or follow one above 128 MiB. The first term of the reported cluster began 3.5 s after the start gate.

**With followers of 0.3.0.** The reported scenario ran with an upgraded leader and one such follower as its majority. The term began, and lookups continued. ZooKeeper allows a peer twice its limit:
that release's reader accepted 127 MiB and refused 129 MiB. A larger commit needs a majority of upgraded coordinators, which was not run; a cluster of 0.3.0 could not commit it either.
The other old member could not rejoin with this state until it was upgraded, because 0.3.0 limits the size of the state that it copies.

**Tests.** `ZooKeeperStateStoreTest.storesACommitOfOver64Mebibytes` and `WideTableScenarioTest.tableWhoseColumnsWouldNotFitBesideTheOtherTablesIsRefused`.
