package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.util.List;

/**
 * Swaps, rolling restarts and drains lose no lookup, and no zone loses its coverage. A swap that
 * misses its deadline is rolled back and reported as failed.
 */
record SwapScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      serversPerGroup = 2,
      gatewayZones = {"a", "b", "c"},
      confinesGateways = true,
      settings = "server.transfer_rate=4MB")
  void swapOverlappingTables() {
    operator.completeSwap(OTHER);
    load.addTable(OTHER);
    long version = operator.startSwap(SECOND.withRowCount(300_000), "--partitions=16");
    operator.completeSwap(OTHER.withGeneration(2), "--partitions=3");
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
    load.expectServed(OTHER.withGeneration(2));
  }

  @Scenario(confinesGateways = true)
  void swapSimilarBuilds() {
    for (Content content : List.of(SECOND.withChangedPercent(8), THIRD.withChangedPercent(8))) {
      operator.completeSwap(content);
      load.expectServed(content);
    }
    // The servers have deleted version 1, so this rollback downloads it.
    operator.rollBackTo(FIRST, "--to=1");
    operator.completeSwap(FOURTH);
    load.expectServed(FOURTH);
  }

  @Scenario(groupsPerZone = 2)
  void swapUnderLargeBatches() {
    load.getCallers().setBatchKeyCount(5000);
    operator.completeSwap(SECOND);
    operator.startSwap(THIRD);
    cluster.killNodes("server-c-0");
    load.expectServed(THIRD);
  }

  @Scenario(
      groupsPerZone = 2,
      gatewayZones = {"a", "b", "c"})
  void carryTokensBetweenGateways() {
    load.getCallers().startLoadBalancedCaller();
    operator.completeSwap(SECOND);
    cluster.pauseNodes("server-b");
    operator.startSwap(THIRD);
    load.expectServed(THIRD, "token");
    cluster.resumeNodes("server-b");
    load.expectServed(THIRD);
  }

  @Scenario(groupsPerZone = 2, coordinatorCount = 3, confinesGateways = true)
  void restartNodesDuringSwap() {
    long version = operator.startSwap(SECOND);
    cluster.restartNodes("server-c");
    cluster.restartNodes("coordinator");
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);
  }

  @Scenario(
      groupsPerZone = {1, 2},
      confinesGateways = true)
  void replaceServerDuringSwap() {
    cluster.addServer("server-c-9", "c");
    cluster.startNodes("server-c-9");
    long version = operator.startSwap(SECOND);
    operator.runCommand("drain", "server-c-0", "--wait");
    operator.runCommand("decommission", "server-c-0");
    cluster.killNodes("server-c-0");
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);
  }

  @Scenario(deadlineSeconds = 30)
  void missDeadlineWithoutBucket() {
    cluster.partitionNodes("server", "blob-service");
    Command push = operator.tryPush(SECOND, "--wait");
    push.expectFailure();
    expectTrue(push.getOutput().contains("rolled_back"), "the outcome rolled_back: " + push);
    load.waitForFirstFlip(3);
    sleepFor(cluster.getSwapDeadline().dividedBy(4));
    load.expectServed(FIRST);
  }
}
