package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * While a replica is left, no lookup fails because a server is killed, paused, slow or duplicated,
 * or because a disk is old, empty, full or damaged.
 */
record ServerScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      serversPerGroup = 2,
      settings = "server.transfer_rate=1MB")
  void failServersDuringDownload() {
    long version = operator.startSwap(SECOND.withRowCount(150_000));
    cluster.killNodes("server-a-0");
    cluster.pauseNodes("server-c-0");
    load.waitForFirstFlip(version);
    cluster.resumeNodes("server-c-0");
    cluster.startNodes("server-a-0");
    operator.watchVersion(version).expectSuccess();
    load.expectServed(SECOND);
  }

  @Scenario(groupsPerZone = {1, 2})
  void restartServersWithOldAndEmptyDisks() {
    cluster.backUpDisks("server-a");
    operator.completeSwap(SECOND);
    cluster.killNodes("server-a", "server-c");
    cluster.restoreDisks("server-a");
    cluster.eraseDisks("server-c");
    cluster.startNodes("server-a", "server-c");
    load.expectServed(SECOND);
    cluster.stopNodes("server-b");
    load.expectServed(SECOND);
  }

  @Scenario(
      groupsPerZone = {1, 2},
      settings = "lookup.cache_size=0")
  void damageServerFiles() {
    cluster.getDisk("server-c-0").damageFiles(".partition");
    load.expectServed(FIRST);
    load.allowErrors();
    cluster
        .getNodes("server-a", "server-b")
        .forEach(server -> server.getDisk().damageFiles(".partition"));
    cluster.killNodes("server-c");
    load.expectServed(FIRST);
    operator.startSwap(SECOND);
    cluster.startNodes("server-c");
    load.expectRecovery(SECOND);
  }

  @Scenario(groupsPerZone = 2, confinesGateways = true)
  void exceedDiskLimitOfOneServer() {
    cluster.getNode("server-c-0").addSetting("server.max_disk_usage=1MB");
    cluster.restartNodes("server-c-0");
    operator.completeSwap(SECOND.withRowCount(60_000));
    load.expectServed(SECOND);
  }

  /** With one group, the other replicas of the slow server's partitions are in other zones. */
  @Scenario(serversPerGroup = 2)
  void swapWithSlowServer() {
    cluster.limitBandwidth(100, "server-c-0");
    operator.completeSwap(SECOND);
    load.getCallers().sendBulkBatches("c", 4, 0);
    load.expectServed(SECOND);
    cluster.healNetwork();

    Command wait = operator.watchVersion(operator.startSwap(THIRD));
    waitUntil(
        "the swap ends",
        () -> {
          Fault.PAUSE.injectFor(Duration.ofMillis(400), cluster, "server-c-0");
          return !wait.isRunning();
        });
    wait.expectSuccess();
    load.expectServed(THIRD);
  }

  @Scenario
  void startServerWithDuplicateId() {
    cluster.addServer("duplicate", "c").copyIdentity(cluster.getNode("server-c-0"));
    cluster.launchNodes("duplicate");
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    expectTrue(!cluster.isReady("duplicate"), "the second process with one id to be unready");
  }

  @Scenario(groupsPerZone = {1, 2})
  void killEveryReplica() {
    load.allowErrors();
    cluster.killNodes("server", "coordinator");
    load.expectFastErrors();
    cluster.eraseDisks("server-c-0");
    cluster.launchNodes("server");
    load.expectFastErrors();
    cluster.startNodes("coordinator");
    cluster.waitUntilReady("server");
    load.expectRecovery(FIRST);
  }

  /** Above 32 servers, a client is no longer connected to all of them. */
  @Scenario(groupsPerZone = 2, serversPerGroup = 6, settings = "lookup.cache_size=0")
  void restartLargeFleet() {
    operator.completeSwap(SECOND, "--partitions=24");
    cluster.killNodes("server-c");
    load.expectServed(SECOND);
    load.allowErrors();
    cluster.killNodes("server-a", "server-b");
    cluster.startNodes("server");
    load.expectRecovery(SECOND);
  }

  /** Each round fails one server and one coordinator during a swap, so no lookup may fail. */
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3)
  void injectRandomFaults() {
    Random random = new Random(cluster.getNodes("server").size());
    for (int generation = 2; generation <= 4; generation++) {
      String[] ids =
          Stream.of("server", "coordinator")
              .map(cluster::getNodes)
              .map(nodes -> nodes.get(random.nextInt(nodes.size())).getId())
              .toArray(String[]::new);
      long version = operator.startSwap(FIRST.withGeneration(generation));
      sleepFor(Duration.ofMillis(random.nextInt(1500)));
      Duration faultDuration = Duration.ofMillis(random.nextInt(1000, 8000));
      List.of(Fault.KILL, Fault.PAUSE, Fault.ISOLATE)
          .get(generation % 3)
          .injectFor(faultDuration, cluster, ids);
      cluster.waitUntilReady(ids);
      operator.watchVersion(version).expectSuccess();
      load.expectServed(FIRST.withGeneration(generation));
    }
  }
}
