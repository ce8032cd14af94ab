package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gateways and coordinators with old disks neither go back to an older version nor reuse a number.
 */
record QuorumScenarios(Cluster cluster, Operator operator, Load load) {
  /** One half of each zone activates version 2 and dies. The other half knows only version 1. */
  @Scenario(groupsPerZone = 2, gatewayZones = "a")
  void restartGatewayOnStaleHalf() {
    String[] currentHalf = {"server-a-0", "server-b-0", "server-c-0"};
    cluster.backUpDisks("gateway");
    List.of("server-a-1", "server-b-1", "server-c-1")
        .forEach(id -> cluster.partitionNodes(id, "coordinator"));
    operator.startSwap(SECOND);
    load.expectServed(SECOND, "gateway");

    load.allowErrors();
    cluster.killNodes(currentHalf);
    for (Consumer<String> replaceDisk :
        List.<Consumer<String>>of(cluster::restoreDisks, cluster::eraseDisks)) {
      cluster.killNodes("gateway");
      replaceDisk.accept("gateway");
      cluster.launchNodes("gateway");
      sleepFor(Duration.ofSeconds(3));
    }
    cluster.healNetwork();
    cluster.startNodes(currentHalf);
    load.expectRecovery(SECOND);
  }

  @Scenario
  void restartGatewayDuringDownloadWithoutQuorum() {
    operator.completeSwap(OTHER);
    load.addTable(OTHER);
    cluster.partitionNodes("server", "blob-service");
    operator.startSwap(SECOND);
    sleepFor(Duration.ofSeconds(2));

    load.allowErrors("gateway");
    cluster.killNodes("coordinator", "gateway");
    cluster.launchNodes("gateway");
    load.expectRecovery(OTHER, FIRST);
  }

  /** Only zone a and the lost coordinator disks have seen version 3. */
  @Scenario(coordinatorCount = 3, gatewayZones = "a")
  void loseUnacknowledgedRollback() {
    loseRollbackOfZoneA(() -> cluster.killNodes("coordinator", "server-a"));
    startSwapAboveLostRollback();
    cluster.startNodes("server-a");
    load.expectServed(THIRD);
  }

  /** Zone a returns with its lease on the lost version 3, and the coordinators then restart. */
  @Scenario(coordinatorCount = 3, gatewayZones = "a")
  void resumeZoneWithLostRollback() {
    loseRollbackOfZoneA(() -> {
      cluster.pauseNodes("server-a");
      cluster.killNodes("coordinator");
    });
    cluster.resumeNodes("server-a");
    sleepFor(Duration.ofSeconds(3));
    operator.runCommand("versions", TABLE);
    cluster.killNodes("coordinator");
    cluster.startNodes("coordinator");
    startSwapAboveLostRollback();
    load.expectServed(THIRD);
  }

  private void loseRollbackOfZoneA(Runnable stopCoordinatorsAndZoneA) {
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    cluster.killNodes("blob-service");
    cluster.partitionNodes("server-b", "coordinator");
    cluster.partitionNodes("server-c", "coordinator");
    cluster.backUpDisks("coordinator");
    operator.startCommand("rollback", TABLE, "--timeout=12s").expectFailure();

    load.allowErrors();
    stopCoordinatorsAndZoneA.run();
    cluster.restoreDisks("coordinator");
    cluster.healNetwork();
    cluster.startNodes("coordinator");
    load.expectRecovery(SECOND);
  }

  private void startSwapAboveLostRollback() {
    cluster.startNodes("blob-service");
    long version = operator.startSwap(THIRD);
    expectTrue(version > 3, "a number above the rollback's 3, got " + version);
  }
}
