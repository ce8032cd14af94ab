package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.IdentityGraph.PERSON_IDS;
import static io.flipstore.promisecheck.history.IdentityGraph.SEGMENTS;
import static io.flipstore.promisecheck.history.IdentityGraph.getContent;
import static io.flipstore.promisecheck.history.IdentityGraph.listContents;
import static java.util.Objects.requireNonNull;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Configuration;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Two renumbered tables swap together or not at all, under chained reads. */
record DatasetScenarios(Cluster cluster, Operator operator, Load load) {
  private static final int REFRESH_COUNT = 20;

  /** Each fault leaves two zones and a quorum, so no lookup may fail. */
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3,
      gatewayZones = {"a", "c"},
      isLong = true)
  void refreshDatasetUnderFaults() {
    serveFirstGeneration();
    load.getCallers().startLoadBalancedCaller();
    List<Node> servers = cluster.getNodes("server");
    List<Fault> faults = List.of(Fault.values());
    Random random = new Random(servers.size());
    for (int index = 0; index < REFRESH_COUNT; index++) {
      Node server = servers.get(random.nextInt(servers.size()));
      // The 20 refreshes pair each of the 5 faults with each of these 4 selections.
      String[] selectors =
          switch (index % 4) {
            case 0 -> new String[] {server.getId()};
            case 1 -> new String[] {cluster.findLeader()};
            case 2 -> new String[] {"server-" + server.getZone()};
            default -> new String[] {server.getId(), cluster.findLeader()};
          };
      int generation = index + 2;
      long version = operator.refreshDataset(generation);
      sleepFor(Duration.ofMillis(random.nextInt(2500)));
      faults
          .get(index % faults.size())
          .injectFor(Duration.ofMillis(random.nextInt(1000, 5000)), cluster, selectors);
      cluster.waitUntilReady(selectors);
      watchVersion(version).expectSuccess();
      load.expectChains(generation);
    }
    load.expectChainReruns();
  }

  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3)
  void killLeaderBetweenDatasetSteps() {
    operator.createDataset();
    restartLeader(cluster.findLeader());
    operator.refreshDataset(1, "--wait");
    load.startChains(1);

    // After the number is issued, and before any download.
    cluster.partitionNodes("server", "blob-service");
    long version = operator.refreshDataset(2);
    restartLeader(cluster.findLeader());
    String leader = cluster.findLeader();
    cluster.healNetwork();
    // Between the flips of two zones.
    load.waitForFirstFlip(SEGMENTS, version);
    restartLeader(leader);
    // Between the last flip and the retirement.
    leader = cluster.findLeader();
    load.expectChains(2, "java-c");
    restartLeader(leader);
    watchVersion(version).expectSuccess();

    leader = cluster.findLeader();
    operator.rollBackDatasetTo(1);
    restartLeader(leader);
    load.expectChains(1);
  }

  /** The leader dies as soon as the bucket has one table's publish record. */
  @Scenario(coordinatorCount = 3)
  void killLeaderDuringDatasetPublish() {
    serveFirstGeneration();
    List<Content> contents = operator.buildContents(listContents(2));
    String leader = cluster.findLeader();
    List<Path> recordDirectories =
        cluster.getDisk("blob-service").findFiles("/versions/").stream()
            .map(file -> requireNonNull(file.getParent()))
            .toList();
    CompletableFuture<Command> publish =
        CompletableFuture.supplyAsync(() -> operator.tryPublishDataset(contents, "--wait"));
    while (!publish.isDone()
        && recordDirectories.stream()
            .allMatch(directory -> requireNonNull(directory.toFile().list()).length == 1)) {
      Thread.onSpinWait();
    }
    restartLeader(leader);
    publish.join().expectSuccess();
    load.expectChains(2);
  }

  @Scenario(deadlineSeconds = 30)
  void damageOneTableOfDataset() {
    serveFirstGeneration();
    cluster.partitionNodes("server", "blob-service");
    long version = operator.refreshDataset(2);
    cluster
        .getDisk("blob-service")
        .damageFiles(operator.getBuildId(getContent(SEGMENTS, 2)) + "/00007.");
    cluster.healNetwork();
    expectRollback(version);
    expectTrue(
        !load.hasReadVersion(PERSON_IDS, version) && !load.hasReadVersion(SEGMENTS, version),
        "no answer from the incomplete version " + version);
    operator.refreshDataset(3, "--wait");
    load.expectChains(3);
  }

  /** One table fails the row count check at publish, and then the canary check. */
  @Scenario(confinesGateways = true)
  void refuseOneTableOfDataset() {
    serveFirstGeneration();
    Content personIds = getContent(PERSON_IDS, 2);
    Content truncated = getContent(SEGMENTS, 2).withRowCount(100);
    Content sparse = getContent(SEGMENTS, 2).withPresentPercent(5);
    operator.buildContents(List.of(personIds, truncated, sparse));
    operator.tryPublishDataset(List.of(personIds, truncated)).expectFailure();
    load.expectChains(1);
    operator.tryPublishDataset(List.of(personIds, sparse)).expectSuccess();
    expectRollback(2);
  }

  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3,
      deadlineSeconds = 40)
  void isolateZoneDuringDatasetSwap() {
    serveFirstGeneration();
    load.allowErrors("gateway-c");
    load.waitForFirstFlip(SEGMENTS, operator.refreshDataset(2));
    cluster.isolateNodes("zone-c");
    operator.refreshDataset(3);
    sleepFor(cluster.getSwapDeadline());
    load.expectChains(3, "java");
    sleepFor(Configuration.LOOKUP_TIMEOUT);
    cluster.healNetwork();
    load.expectChains(3);
    load.expectRecovery(FIRST);
  }

  /** Every disk but the bucket's is lost between the flips of two zones. */
  @Scenario(coordinatorCount = 3)
  void restoreDatasetFromBucket() {
    serveFirstGeneration();
    load.waitForFirstFlip(SEGMENTS, operator.refreshDataset(2));
    load.allowErrors();
    Fault.ERASE_DISK.injectFor(Duration.ZERO, cluster, "coordinator", "server");
    operator.startCommand("coordinator", "restore").expectFailure();
    operator.runCommand("coordinator", "restore", "--force");
    load.expectChains(2);
    load.expectRecovery(FIRST);
    operator.refreshDataset(3, "--wait");
    load.expectChains(3);
    operator.rollBackDatasetTo(2, "--wait");
    load.expectChains(2);
  }

  @Scenario(
      groupsPerZone = {1, 2},
      confinesGateways = true)
  void joinLiveTablesIntoDataset() {
    for (int generation = 1; generation <= 3; generation++) {
      operator.completeSwap(getContent(SEGMENTS, generation));
    }
    operator.completeSwap(getContent(PERSON_IDS, 3));
    listContents(3).forEach(load::addTable);
    long downloadedBytes = cluster.sumServerMetric("downloaded_bytes_total", "server");
    operator.createDataset();
    load.startChains(3);
    expectTrue(
        cluster.sumServerMetric("downloaded_bytes_total", "server") == downloadedBytes,
        "no download for the join");

    // The table that this publish does not name must follow to version 5.
    operator.completeSwap(getContent(PERSON_IDS, 3), "--if-version=4");
    load.waitForFirstFlip(SEGMENTS, 5);
    load.allowErrors("gateway");
    cluster.restartNodes("gateway");
    load.expectRecovery(FIRST);
    operator.refreshDataset(4, "--wait");
    load.expectChains(4);
  }

  /** One table is rebuilt from generation 1 while generation 2 is published. */
  @Scenario
  void publishOneTableOfOlderGeneration() {
    serveFirstGeneration();
    List<Content> refresh = operator.buildContents(listContents(2));
    Content stale = getContent(PERSON_IDS, 1);
    operator.buildContent(stale);
    operator.tryPublishDataset(refresh, "--wait").expectSuccess();

    operator.tryPublish(stale, "--wait").expectFailure();
    operator.tryPublish(stale, "--if-version=1").expectFailure();
    operator.tryPush(stale, "--force").expectFailure();
    operator.tryPublishDataset(List.of(stale)).expectFailure();
    operator.tryPublishDataset(listContents(1), "--force", "--if-version=1").expectFailure();
    operator.completeSwap(getContent(PERSON_IDS, 2), "--if-version=2");
    load.expectChains(2);
  }

  private void serveFirstGeneration() {
    operator.createDataset();
    operator.refreshDataset(1, "--wait");
    load.startChains(1);
  }

  private void restartLeader(String id) {
    Fault.KILL.injectFor(Duration.ZERO, cluster, id);
    cluster.waitUntilReady(id);
  }

  private Command watchVersion(long version) {
    return operator.startCommand("wait", PERSON_IDS, Long.toString(version));
  }

  private void expectRollback(long version) {
    Command wait = watchVersion(version);
    wait.expectFailure();
    expectTrue(wait.getOutput().contains("rolled_back"), "the outcome rolled_back: " + wait);
    load.waitForFirstFlip(PERSON_IDS, version + 1);
    load.expectChains(1);
  }
}
