package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Configuration;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * An isolated zone stops answering by the deadline, and a slow or overloaded one fails no lookup. A
 * gateway is the client on the isolated side.
 */
record NetworkScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3,
      deadlineSeconds = 40)
  void isolateZonePastDeadline() {
    load.allowErrors("gateway-c");
    cluster.isolateNodes("zone-c");
    load.expectServed(FIRST, "gateway-c");
    operator.startSwap(SECOND);
    sleepFor(cluster.getSwapDeadline());
    load.expectServed(SECOND, "java");
    sleepFor(Configuration.LOOKUP_TIMEOUT);
    cluster.healNetwork();
    load.expectRecovery(SECOND);
  }

  @Scenario(deadlineSeconds = 30)
  void pauseZonePastDeadline() {
    load.allowErrors("gateway-c");
    cluster.pauseNodes("zone-c");
    cluster.isolateNodes("zone-c");
    operator.startSwap(SECOND);
    sleepFor(cluster.getSwapDeadline());
    cluster.resumeNodes("zone-c");
    sleepFor(Configuration.LOOKUP_TIMEOUT);
    cluster.healNetwork();
    load.expectRecovery(SECOND);
  }

  /** The gateway delivers version 2, and then reaches only servers that know version 1 alone. */
  @Scenario(groupsPerZone = 2, gatewayZones = "a")
  void restartGatewayWithOldAndEmptyDisks() {
    cluster.backUpDisks("gateway-a");
    cluster.partitionNodes("server-c", "coordinator");
    operator.startSwap(SECOND);
    load.expectServed(SECOND, "gateway-a");
    load.allowErrors("gateway-a");
    cluster.partitionNodes("gateway-a", "server-a");
    cluster.partitionNodes("gateway-a", "server-b");
    for (Consumer<String> replaceDisk :
        List.<Consumer<String>>of(_ -> {}, cluster::restoreDisks, cluster::eraseDisks)) {
      cluster.killNodes("gateway-a");
      replaceDisk.accept("gateway-a");
      cluster.launchNodes("gateway-a");
      sleepFor(Duration.ofSeconds(12));
    }
    cluster.healNetwork();
    load.expectRecovery(SECOND);
  }

  @Scenario(groupsPerZone = {1, 2})
  void throttleZone() {
    cluster.limitBandwidth(200, "server-c");
    operator.startSwap(SECOND);
    sleepFor(Duration.ofSeconds(8));
    cluster.pauseNodes("server-b");
    sleepFor(Duration.ofSeconds(8));
    cluster.resumeNodes("server-b");
    cluster.healNetwork();
    load.expectServed(SECOND);
  }

  /** Zone c alone would need four lookup timeouts to send the answers of each round. */
  @Scenario(groupsPerZone = 2)
  void overloadZone() {
    cluster.limitBandwidth(500, "server-c");
    for (int round = 0; round < 3; round++) {
      load.getCallers().sendBulkBatches("c", 10, 0);
    }
    cluster.healNetwork();
    load.expectServed(FIRST);
  }
}
