package io.flipstore.promise.scenarios;

import static io.flipstore.promise.history.Content.FIRST;
import static io.flipstore.promise.history.Content.FOURTH;
import static io.flipstore.promise.history.Content.OTHER;
import static io.flipstore.promise.history.Content.SECOND;
import static io.flipstore.promise.history.Content.TABLE;
import static io.flipstore.promise.history.Content.THIRD;

import io.flipstore.promise.cluster.Cluster;
import io.flipstore.promise.cluster.Operator;
import io.flipstore.promise.load.Load;

/** Upgrades from {@code --old-installation}, on the disks and the bucket that it wrote. */
record UpgradeScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3,
      isUpgrade = true)
  void upgradeAllAtOnce() {
    operator.completeSwap(SECOND);
    operator.completeSwap(OTHER);
    operator.runCommand("drop", OTHER.table(), "--yes");
    operator.buildContent(THIRD);
    operator.runCommand("freeze", TABLE);
    load.allowErrors();
    cluster.stopNodes(Cluster.ALL_NODES);
    cluster.upgradeInstallation();
    // Without the bucket, the servers can only answer from the old installation's files.
    cluster.partitionNodes("server", "blob-service");
    cluster.startNodes(Cluster.ALL_NODES);
    load.getCallers().startJavaCallers();
    load.expectRecovery(SECOND);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
    cluster.healNetwork();

    operator.startCommand("get", OTHER.table(), "key").expectFailure();
    operator.completeSwap(OTHER.withGeneration(2));
    operator.tryPublish(THIRD).expectFailure();
    operator.runCommand("unfreeze", TABLE);
    operator.tryPublish(THIRD, "--wait").expectSuccess();
    load.expectServed(THIRD);
    operator.completeSwap(FOURTH);
    load.expectServed(FOURTH);
  }

  /** The old gateway stands for the deployed clients, which are upgraded last. */
  @Scenario(groupsPerZone = 2, coordinatorCount = 3, isUpgrade = true)
  void upgradeOneNodeAtATime() {
    cluster.upgradeInstallation();
    cluster.restartNodes("blob-service", "server");
    cluster.restartNodes("coordinator");
    load.getCallers().startJavaCallers();
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    load.allowErrors("gateway");
    cluster.restartNodes("gateway");
    load.expectRecovery(SECOND);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
  }
}
