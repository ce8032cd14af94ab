package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.IdentityGraph.SEGMENTS;
import static io.flipstore.promisecheck.history.IdentityGraph.getContent;
import static io.flipstore.promisecheck.scenarios.PatchedSwaps.getSimilarContent;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.time.Duration;

/** Upgrades from an old installation, on the disks and the bucket that it wrote. */
record UpgradeScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3,
      isUpgrade = true)
  void upgradeAllAtOnce() {
    OldState state = new OldState(cluster, operator, load);
    state.writeState();
    state.upgradeAndCheckState();
  }

  @Scenario(coordinatorCount = 3, startsStopped = true)
  void upgradeFromFixture() throws IOException {
    extractFixture("1a36fec").upgradeAndCheckState();
  }

  @Scenario(coordinatorCount = 3, startsStopped = true)
  void upgradeFromFixtureOfSecondRelease() throws IOException {
    extractFixture("8320343").upgradeAndCheckState();
  }

  @Scenario(coordinatorCount = 3, startsStopped = true)
  void upgradeFromFixtureOfThirdRelease() throws IOException {
    extractFixture("92bf9f96").upgradeAndCheckState();
  }

  @Scenario(coordinatorCount = 3, startsStopped = true)
  void upgradeFromFixtureByRestore() throws IOException {
    extractFixture("92bf9f96").restoreAndCheckState();
  }

  @Scenario(coordinatorCount = 3, startsStopped = true)
  void upgradeFromFixtureOfFourthRelease() throws IOException {
    extractFixture("e95a4f1a").upgradeAndCheckState();
  }

  @Scenario(coordinatorCount = 3, startsStopped = true)
  void upgradeFromFixtureOfFourthReleaseByRestore() throws IOException {
    extractFixture("e95a4f1a").restoreAndCheckState();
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

  /** Old Java clients and an old gateway read throughout, and old commands swap after each step. */
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3,
      hasTls = true,
      isUpgrade = true,
      usesOldClient = true)
  void upgradeUnderOldClients() {
    load.getCallers().startJavaCallers();
    cluster.upgradeNodes("blob-service", "server-a", "server-c-0");
    operator.completeSwap(getSimilarContent(2));
    load.expectServed(getSimilarContent(2));
    cluster.upgradeNodes("server-b", "server-c");

    String leader = cluster.findLeader();
    cluster.getNodes("coordinator").stream()
        .map(Node::getId)
        .filter(id -> !id.equals(leader))
        .forEach(cluster::upgradeNodes);
    long version = operator.startSwap(getSimilarContent(3));
    cluster.upgradeNodes(leader);
    operator.watchVersion(version).expectSuccess();
    operator.completeSwap(getSimilarContent(4));
    operator.rollBackTo(getSimilarContent(3), "--wait");
    operator.runCommand("status", "--servers");
    operator.runCommand("versions", TABLE);
    load.expectServed(getSimilarContent(3));

    cluster.upgradeInstallation();
    new PatchedSwaps(cluster, operator, load).pushWithPatches(getSimilarContent(5));
    Fault.KILL.injectFor(Duration.ofSeconds(3), cluster, "server-c");
    load.expectServed(getSimilarContent(5));
    load.allowErrors("gateway");
    cluster.restartNodes("gateway");
    load.expectRecovery(getSimilarContent(5));

    // Old clients must also accept routing with a staged build and a dataset.
    operator.runCommand(
        "stage", TABLE, operator.buildContent(FOURTH.withRowCount(20_000)), "--wait");
    operator.createDataset();
    operator.refreshDataset(1, "--wait");
    load.addTable(getContent(SEGMENTS, 1));
    operator.refreshDataset(2, "--wait");
    load.expectServed(getContent(SEGMENTS, 2));
  }

  private OldState extractFixture(String commit) throws IOException {
    OldState state = new OldState(cluster, operator, load);
    state.extractFixture(commit);
    return state;
  }
}
