package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.history.IdentityGraph;
import io.flipstore.promisecheck.load.Load;
import java.util.List;

/**
 * Suppressed keys stay absent. They are the keys with the most lookups, and every input file still
 * has them.
 */
record SuppressionScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      confinesGateways = true,
      hasHotKeys = true)
  void suppressAndServeOlderBuilds() {
    operator.buildContents(List.of(THIRD));
    operator.runCommand("stage", TABLE, operator.getBuildId(THIRD), "--wait");
    suppressKeys(20);
    operator.tryPublish(THIRD, "--if-version=1", "--wait").expectSuccess();
    load.expectServed(THIRD.withSuppressedKeys(20));
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST.withSuppressedKeys(20));
    operator.unsuppressKeys(TABLE, 20);
    load.expectServed(FIRST);
  }

  /**
   * The download is too slow to end before the suppression, and then goes on under another number.
   */
  @Scenario(confinesGateways = true)
  void suppressDuringDownload() {
    Content large = SECOND.withRowCount(400_000);
    operator.buildContent(large);
    cluster.limitBandwidth(3_000, "blob-service");
    long version = operator.tryPublish(large).getJson().required("version").asLong();
    Command wait = operator.watchVersion(version);
    suppressKeys(20);
    load.expectServed(FIRST.withSuppressedKeys(20));
    expectTrue(wait.isRunning(), "a pending swap: " + wait);
    cluster.healNetwork();
    wait.expectSuccess();
    expectTrue(
        wait.getJson().required("version").asLong() == version + 2,
        "the number after that of the suppression: " + wait);
    load.expectServed(large.withSuppressedKeys(20));
  }

  @Scenario(coordinatorCount = 3)
  void suppressThroughFailoverDropAndRestore() {
    operator.buildContent(SECOND);
    String leader = cluster.findLeader();
    operator.trySuppress(TABLE, 20).expectSuccess();
    cluster.killNodes(leader);
    load.expectServed(FIRST.withSuppressedKeys(20));
    suppressKeys(40);
    cluster.startNodes(leader);

    load.allowErrors();
    operator.runCommand("drop", TABLE, "--yes");
    cluster.killNodes("coordinator");
    cluster.eraseDisks("coordinator");
    cluster.launchNodes("coordinator");
    operator.runCommand("coordinator", "restore");
    cluster.waitUntilReady("coordinator");
    operator.tryPublish(SECOND, "--wait").expectSuccess();
    load.expectRecovery(SECOND.withSuppressedKeys(40));
  }

  /** The zone answers its own clients from the old version until its leases end. */
  @Scenario(deadlineSeconds = 40)
  void suppressWithIsolatedZone() {
    load.allowErrors("gateway-c");
    cluster.isolateNodes("zone-c");
    Command early = operator.trySuppress(TABLE, 20, "--wait", "--timeout=12s");
    early.expectFailure();
    expectTrue(early.getAllOutput().contains("server-c-0"), "server-c-0 to be named: " + early);
    load.expectServed(FIRST.withSuppressedKeys(20), "java-no-zone");
    suppressKeys(20);
    load.expectErrors(TABLE, ".", "gateway-c");
    cluster.healNetwork();
    load.expectRecovery(FIRST.withSuppressedKeys(20));
  }

  /** Zone a has the list on disk, zone b a damaged copy, and zone c none. */
  @Scenario
  void suppressAndRestartWithoutBucket() {
    suppressKeys(20);
    waitUntil(
        "each server stores the list",
        () -> cluster.findFiles("server*/suppression/cookies/[0-9a-f]").size() == 6);
    load.allowErrors();
    cluster.killNodes("blob-service", "server");
    cluster.getDisk("server-b-0").damageFiles("suppression/");
    cluster.eraseDisks("server-c");
    cluster.launchNodes("server-b", "server-c");
    load.expectErrors(TABLE, ".");
    cluster.startNodes("server-a");
    cluster.waitUntilReady("server");
    cluster.killNodes("server-a");
    load.expectRecovery(FIRST.withSuppressedKeys(20));
  }

  /** The chained tables get the suppression's version too. */
  @Scenario(confinesGateways = true)
  void suppressInDataset() {
    operator.createDataset();
    operator.runCommand(
        "dataset",
        "create",
        IdentityGraph.DATASET,
        IdentityGraph.PERSON_IDS,
        IdentityGraph.SEGMENTS,
        TABLE);
    long version = operator.refreshDataset(1, "--if-version=2", "--wait");
    load.startChains(1);
    suppressKeys(20);
    operator.refreshDataset(2, "--if-version=" + version, "--wait");
    load.expectChains(2);
    suppressKeys(40);
    operator.rollBackDatasetTo(1, "--wait");
    load.expectChains(1);
    load.expectServed(FIRST.withSuppressedKeys(40));
  }

  private void suppressKeys(int keyCount) {
    operator.trySuppress(TABLE, keyCount, "--wait").expectSuccess();
  }
}
