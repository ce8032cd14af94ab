# A leader that resigned over a hung disk blocked the election

**Found by** a model testing the fixes of the coordinators (`limits-3`).

**How it showed.** After the leader's disk hung, the two healthy coordinators elected nobody for over 45 s.

**Cause.** ZooKeeper ends its election last, after a step that waits for the disk. The old leader kept answering votes as the leader.

**Fix.** The member ends its election first.

**Tests.** `ZooKeeperStateStoreTest.memberLeavesTheElectionWhileItsShutdownIsBlocked`.
