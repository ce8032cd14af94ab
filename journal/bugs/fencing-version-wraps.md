# The leader's fencing version wrapped, and a restore missed later servers

**Found by.** The project's own review of its assumptions (K17, K11).

**How it showed.** By reading only. Once in 2^32 commits, the header's version was -1, which ZooKeeper takes for "any", so that a former
leader could still commit. Separately, a restore counted only the servers in the routing that it found, which could predate the fleet's
growth.

**Cause.** ZooKeeper 3.9.6 increments the version through -1. The list of servers was stored only on the coordinators and in the routing.

**Fix and cost.** A commit that would leave -1 writes the header twice. A restore also asks, and counts, the servers in the bucket's
snapshot if that is newer than the routing.

**Test.** `ZooKeeperStateStoreTest.earlierTermIsFencedWhenTheHeaderVersionWraps`. `RestoreCommandTest` restores with the bucket's list as
its only source of addresses.
