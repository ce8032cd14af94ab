package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Disk;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;

/** These need an old installation of 0.2.0 or later, and so run only when named. */
record DiskUpgradeScenarios(Cluster cluster, Operator operator, Load load) {
  /** A new server reports to an old coordinator, and then old servers to a new one. */
  @Scenario(isUpgrade = true)
  void upgradeWithUnmountedDisk() {
    MultiDiskServer server = new MultiDiskServer(cluster, operator, load);
    server.configureDisks();
    operator.completeSwap(SECOND);
    Disk disk = server.getDisks().getFirst();
    disk.mountEmptyFileSystem(1L << 30);
    cluster.upgradeNodes(MultiDiskServer.ID);
    operator.completeSwap(THIRD);
    operator.startCommand("purge", TABLE, "--yes", "--wait", "--timeout=5s").expectFailure();

    cluster.upgradeNodes("coordinator");
    server.waitForProblem(disk.directory() + " is unavailable");
    expectTrue(disk.findFiles("").isEmpty(), "no file beneath the mount point");
    disk.attachDirectory();
    server.waitForUnavailableDisks(0);
    operator.completeSwap(Content.FOURTH);
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    load.expectServed(Content.FOURTH);
  }
}
