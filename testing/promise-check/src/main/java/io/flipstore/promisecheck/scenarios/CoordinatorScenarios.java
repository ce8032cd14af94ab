package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.util.List;
import java.util.stream.Stream;

/**
 * Failover and restore lose no publish, drop, freeze or policy. A zone's last copy is repaired at
 * once.
 */
record CoordinatorScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3)
  void failLeaderDuringSwaps() {
    String leader = cluster.findLeader();
    operator.startSwap(SECOND);
    cluster.killNodes(leader);
    load.expectServed(SECOND);
    cluster.startNodes(leader);

    leader = cluster.findLeader();
    load.waitForFirstFlip(operator.startSwap(THIRD));
    cluster.pauseNodes(leader);
    operator.completeSwap(FOURTH);
    cluster.resumeNodes(leader);
    cluster.waitUntilReady(leader);
    load.expectServed(FOURTH);
  }

  @Scenario(coordinatorCount = 3)
  void damageLeaderDisk() {
    String leader = cluster.findLeader();
    String follower = leader.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
    cluster.getDisk(leader).damageFiles("zookeeper/*/log.");
    cluster.killNodes(follower);
    cluster.eraseDisks(follower);
    cluster.startNodes(follower);
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
  }

  @Scenario(groupsPerZone = 2, coordinatorCount = 3)
  void restartCoordinatorsWithOldDisks() {
    operator.buildContent(THIRD);
    cluster.backUpDisks("coordinator");
    operator.completeSwap(SECOND);
    load.allowErrors();
    cluster.killNodes("coordinator", "server", "blob-service");
    cluster.restoreDisks("coordinator");
    // The old disks start before each witness, and must not issue number 2 again.
    for (String selector : List.of("coordinator", "server", "blob-service")) {
      cluster.launchNodes(selector);
      operator.tryPublish(THIRD, "--timeout=5s").expectFailure();
    }
    operator.runCommand("coordinator", "restore");
    load.expectRecovery(SECOND);
    operator.completeSwap(FOURTH);
    load.expectServed(FOURTH);
  }

  @Scenario(coordinatorCount = 3)
  void restoreAfterDrop() {
    operator.completeSwap(OTHER);
    operator.runCommand("drop", OTHER.table(), "--yes");
    restoreErasedCoordinators();
    operator.completeSwap(SECOND);
    operator.startCommand("get", OTHER.table(), "key").expectFailure();
    operator.completeSwap(OTHER.withGeneration(2));
    load.addTable(OTHER.withGeneration(2));
  }

  @Scenario(coordinatorCount = 3)
  void restoreFreezeAndPolicy() {
    JsonNode expectedPolicy = operator.runCommand("policy", TABLE, "--retained-build-count=9");
    operator.runCommand("freeze", TABLE);
    restoreErasedCoordinators();
    JsonNode policy = operator.runCommand("policy", TABLE);
    expectTrue(policy.equals(expectedPolicy), "policy " + expectedPolicy + ", got " + policy);
    operator.tryPush(SECOND).expectFailure();
    load.expectServed(FIRST);
  }

  /** Version 2 is downloaded everywhere, and its leases outlast those of version 1. */
  @Scenario(deadlineSeconds = 40)
  void passDeadlineWithoutCoordinators() {
    operator.runCommand("policy", TABLE, "--soak-time=30s");
    load.waitForFirstFlip(operator.startSwap(SECOND));
    sleepFor(cluster.getSwapDeadline().dividedBy(2));
    cluster.killNodes("coordinator");
    load.expectServed(SECOND);
    load.allowErrors();
    cluster.startNodes("coordinator");
    load.expectRecovery(SECOND);
  }

  /** The repair must not wait for {@code repair_grace_period}. */
  @Scenario(
      groupsPerZone = 2,
      serversPerGroup = 2,
      coordinatorCount = 3,
      confinesGateways = true,
      settings = "swap.repair_grace_period=20m")
  void killLeaderAndBothCopies() {
    Stream<String> holders =
        cluster.getNodes("server-c").stream()
            .filter(server -> !server.getDisk().findFiles("00000.partition").isEmpty())
            .map(Node::getId);
    load.allowErrors("gateway-c");
    cluster.killNodes(
        Stream.concat(holders, Stream.of(cluster.findLeader())).toArray(String[]::new));
    load.expectRecovery(FIRST);
  }

  private void restoreErasedCoordinators() {
    cluster.killNodes("coordinator");
    cluster.eraseDisks("coordinator");
    cluster.launchNodes("coordinator");
    operator.runCommand("coordinator", "restore");
    cluster.waitUntilReady("coordinator");
  }
}
