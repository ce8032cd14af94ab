package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.IdentityGraph.SEGMENTS;
import static io.flipstore.promisecheck.history.IdentityGraph.getContent;
import static io.flipstore.promisecheck.scenarios.PatchedSwaps.getSimilarContent;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.util.List;

/**
 * Upgrades from the previous release in several orders, with swaps while releases are mixed. Only a
 * gateway's own restart may fail lookups.
 */
record UpgradeOrderScenarios(Cluster cluster, Operator operator, Load load) {
  private static final int MAX_ELECTION_COUNT = 8;

  /** {@code helm upgrade} replaces applications, sidecars and coordinators before any server. */
  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true)
  void upgradeInHelmOrder() {
    load.getCallers().startJavaCallers();
    cluster.upgradeCommands();
    upgradeGateway(FIRST);
    swapToGeneration(2);
    cluster.upgradeNodes("coordinator-2");
    cluster.upgradeNodes("coordinator-1");
    swapToGeneration(3);
    cluster.upgradeNodes("coordinator-0");
    swapToGeneration(4);
    swapDuring(5, () -> cluster.upgradeNodes("server-a", "server-c"));
    operator.rollBackTo(getSimilarContent(4), "--wait");
    load.expectServed(getSimilarContent(4));
    cluster.upgradeNodes("server-b", "blob-service");
    swapToGeneration(6);
  }

  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true, usesOldClient = true)
  void upgradeInReverseHelmOrder() {
    load.getCallers().startJavaCallers();
    cluster.upgradeNodes("blob-service", "server-b");
    swapDuring(2, () -> cluster.upgradeNodes("server-c", "server-a"));
    swapToGeneration(3);
    cluster.upgradeNodes("coordinator-0");
    operator.rollBackTo(getSimilarContent(2), "--wait");
    cluster.upgradeNodes("coordinator-1", "coordinator-2");
    swapToGeneration(4);
    upgradeGateway(getSimilarContent(4));
    cluster.upgradeCommands();
    swapToGeneration(5);
  }

  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true)
  void upgradeInHelmOrderWithBlockedDatagrams() {
    cluster.blockDatagrams();
    upgradeInHelmOrder();
    waitForGatewayServers("fallback");
  }

  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true, usesOldClient = true)
  void upgradeInReverseHelmOrderWithBlockedDatagrams() {
    cluster.blockDatagrams();
    upgradeInReverseHelmOrder();
    waitForGatewayServers("fallback");
  }

  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true)
  void upgradeCoordinatorsLast() {
    upgradeAllButCoordinators();
    swapDuring(3, () -> cluster.upgradeNodes("coordinator"));
    waitForGatewayServers("datagram");
    finalizeUpgrade();
  }

  /** The first upgraded leader makes all servers offer datagrams at once. */
  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true)
  void upgradeCoordinatorsLastWithBlockedDatagrams() {
    cluster.blockDatagrams();
    upgradeAllButCoordinators();
    swapDuring(3, () -> cluster.upgradeNodes("coordinator"));
    waitForGatewayServers("fallback");
    finalizeUpgrade();
  }

  /** Upgraded clients send datagrams when the cluster starts to return to the old release. */
  @Scenario(coordinatorCount = 3, hasTls = true, isUpgrade = true)
  void upgradeAndDowngrade() {
    upgradeAllButCoordinators();
    cluster.upgradeNodes("coordinator");
    swapToGeneration(3);
    waitForGatewayServers("datagram");
    cluster.downgradeNodes("server-c");
    swapDuring(4, () -> cluster.downgradeNodes("coordinator"));
    cluster.downgradeNodes("server-a", "server-b", "blob-service");
    cluster.downgradeCommands();
    operator.rollBackTo(getSimilarContent(3), "--wait");
    swapToGeneration(5);
  }

  /** Old members must form a quorum on, and finish the swaps of, an upgraded leader's state. */
  @Scenario(coordinatorCount = 3, isUpgrade = true)
  void upgradeWithAlternatingLeaders() {
    load.getCallers().startJavaCallers();
    cluster.upgradeCommands();
    // ZooKeeper prefers the highest id among members with equal state.
    String upgraded =
        cluster.findLeader().equals("coordinator-2") ? "coordinator-1" : "coordinator-2";
    cluster.upgradeNodes("server-a", upgraded);
    electUpgradedLeader();
    operator.createDataset();
    operator.refreshDataset(1, "--wait");
    load.startChains(1);
    runCommands(2);
    swapDuring(4, () -> cluster.killNodes(upgraded));
    cluster.startNodes(upgraded);
    expectTrue(!cluster.isUpgraded(cluster.findLeader()), "a leader of the old release");
    operator.refreshDataset(2, "--wait");
    swapDuring(5, () -> electUpgradedLeader());
    operator.rollBackDatasetTo(1, "--wait");
    load.expectChains(1);

    // The old members pass the start gate with witnesses that the upgraded leader wrote.
    cluster.killNodes("coordinator");
    cluster.startNodes(
        cluster.getNodes("coordinator").stream()
            .map(Node::getId)
            .filter(id -> !id.equals(upgraded))
            .toArray(String[]::new));
    swapToGeneration(6);
    cluster.startNodes(upgraded);
  }

  @Scenario(groupsPerZone = 2, coordinatorCount = 3, isUpgrade = true)
  void upgradeCommandsFirst() {
    cluster.upgradeCommands();
    runCommands(2);
    expectFailedConditionsToChangeNothing(getSimilarContent(2));
    runServerAndDatasetCommands();
  }

  @Scenario(groupsPerZone = 2, coordinatorCount = 3, isUpgrade = true)
  void upgradeCommandsLast() {
    cluster.upgradeNodes("blob-service", "coordinator", "server");
    // The old builder must also accept a live build of the new one as its base.
    cluster.upgradeCommands();
    swapToGeneration(2);
    cluster.downgradeCommands();
    runCommands(3);
    runServerAndDatasetCommands();
  }

  private void upgradeAllButCoordinators() {
    load.getCallers().startJavaCallers();
    cluster.upgradeCommands();
    upgradeGateway(FIRST);
    swapDuring(2, () -> cluster.upgradeNodes("blob-service", "server"));
  }

  /** Raises the feature level, swaps, and returns to a build from before the upgrade. */
  private void finalizeUpgrade() {
    runTextCommand("finalize-upgrade");
    swapToGeneration(4);
    operator.rollBackTo(FIRST, "--to=1", "--wait");
    load.expectServed(FIRST);
  }

  /** Waits until the gateway uses {@code transport}, datagram or fallback, for every server. */
  private void waitForGatewayServers(String transport) {
    String metric = "flipstore_gateway_" + transport + "_servers";
    int serverCount = cluster.getNodes("server").size();
    waitUntil(
        metric + " is " + serverCount, () -> cluster.sumMetric(metric, "gateway") == serverCount);
  }

  /** Runs the commands for one table. They publish {@code generation} and the next one. */
  private void runCommands(int generation) {
    Content staged = getSimilarContent(generation);
    String buildId = operator.buildContent(staged);
    runTextCommand("stage", TABLE, buildId, "--wait");
    runTextCommand("publish", TABLE, buildId, "--dry-run");
    runTextCommand("status", "--servers");
    operator.tryPublish(staged, "--wait").expectSuccess();
    swapDuring(generation + 1, () -> runTextCommand("status"));
    operator.rollBackTo(staged, "--wait");
    load.expectServed(staged);
    runTextCommand("policy", TABLE, "--retained-build-count=9");
    for (String command :
        List.of("freeze", "unfreeze", "unstage", "versions", "wait", "inspect", "verify")) {
      runTextCommand(command, TABLE);
    }
    runTextCommand("get", TABLE, Content.getKey(0));
    runTextCommand("purge", TABLE, "--yes", "--wait");
    runTextCommand("doctor");
  }

  /** A leader that does not know a condition must not act as if it held. */
  private void expectFailedConditionsToChangeNothing(Content live) {
    Content staged = getSimilarContent(4);
    runTextCommand("stage", TABLE, operator.buildContent(staged));
    operator.tryPublish(staged, "--if-version=1").expectFailure();
    operator
        .startCommand("stage", TABLE, operator.buildContent(getSimilarContent(5)), "--no-replace")
        .expectFailure();
    expectTrue(
        operator
            .getTableStatus(TABLE)
            .at("/staged_build/build_id")
            .asText()
            .equals(operator.getBuildId(staged)),
        "the first build to stay staged");
    load.expectServed(live);
  }

  private void runServerAndDatasetCommands() {
    runTextCommand("drain", "server-a-0", "--wait");
    runTextCommand("undrain", "server-a-0");
    operator.createDataset();
    operator.refreshDataset(1, "--wait");
    operator.refreshDataset(2, "--wait");
    operator.rollBackDatasetTo(1, "--wait");
    load.addTable(getContent(SEGMENTS, 1));
    operator.completeSwap(OTHER);
    runTextCommand("drop", OTHER.table(), "--yes");
    runTextCommand("purge", OTHER.table(), "--yes", "--wait");
    runTextCommand("status", "--servers");
  }

  /** Text output, unlike JSON, dereferences the fields that another release may omit. */
  private void runTextCommand(String... arguments) {
    operator.startTextCommand(List.of(arguments)).expectSuccess();
  }

  private void swapToGeneration(int generation) {
    operator.completeSwap(getSimilarContent(generation));
    load.expectServed(getSimilarContent(generation));
    JsonNode versions = operator.runCommand("versions", TABLE).required("versions");
    expectTrue(
        versions.get(versions.size() - 1).at("/latency/before").isObject(),
        "the clients' latency reports in " + versions);
  }

  private void swapDuring(int generation, Runnable step) {
    long version = operator.startSwap(getSimilarContent(generation));
    step.run();
    operator.watchVersion(version).expectSuccess();
    load.expectServed(getSimilarContent(generation));
  }

  private void upgradeGateway(Content live) {
    load.allowErrors("gateway");
    cluster.upgradeNodes("gateway");
    load.expectRecovery(live);
  }

  private void electUpgradedLeader() {
    for (int count = 0; !cluster.isUpgraded(cluster.findLeader()); count++) {
      expectTrue(count < MAX_ELECTION_COUNT, "an upgraded coordinator to win an election");
      cluster.restartNodes(cluster.findLeader());
    }
  }
}
