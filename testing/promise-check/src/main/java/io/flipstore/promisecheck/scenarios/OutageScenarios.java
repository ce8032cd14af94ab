package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.BucketProxy;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.nio.file.Files;

/** Lookups continue or resume without the bucket or the quorum, and never read another cluster. */
record OutageScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3)
  void restartEverythingWithoutBucket() {
    operator.completeSwap(SECOND);
    load.allowErrors();
    cluster.killNodes(Cluster.ALL_NODES);
    cluster.launchNodes("coordinator", "server", "gateway");
    load.expectRecovery(SECOND);
    cluster.startNodes("blob-service");
    operator.completeSwap(THIRD);
    load.expectServed(THIRD);
  }

  @Scenario(coordinatorCount = 3)
  void damagePublishRecord() {
    String record = OTHER.table() + "/versions/1.json";
    operator.completeSwap(OTHER);
    cluster.killNodes("coordinator");
    cluster.getDisk("blob-service").damageFiles(record);
    cluster.startNodes("coordinator");
    operator.completeSwap(SECOND);
    waitUntil(
        "status names " + record,
        () -> operator.startCommand("status").getAllOutput().contains(record));

    cluster.killNodes("coordinator");
    cluster.eraseDisks("coordinator");
    cluster.launchNodes("coordinator");
    operator.runCommand("coordinator", "restore");
    operator.completeSwap(THIRD);
    load.expectServed(THIRD);
  }

  @Scenario(
      groupsPerZone = {1, 2},
      coordinatorCount = 3)
  void startGatewayWithoutQuorum() {
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    load.allowErrors("gateway");
    cluster.killNodes("coordinator-0", "coordinator-1", "server-a-0", "gateway");
    cluster.launchNodes("gateway");
    load.expectRecovery(SECOND);

    cluster.launchNodes("server-a-0");
    load.allowErrors("gateway");
    cluster.killNodes("gateway");
    cluster.eraseDisks("gateway");
    cluster.launchNodes("gateway");
    load.expectRecovery(SECOND);
  }

  /** The new cluster's push is not recorded, so an answer from it violates P1. */
  @Scenario
  void recreateCluster() {
    String[] replacedNodes = {"blob-service", "coordinator", "server"};
    load.allowErrors();
    cluster.killNodes(replacedNodes);
    cluster.eraseDisks(replacedNodes);
    cluster.recreateConfiguration();
    cluster.startNodes(replacedNodes);
    operator.runCommand("push", TABLE, operator.writeInput(SECOND), "--wait");
    waitUntil("the gateway is unready", () -> !cluster.isReady("gateway-c"));
    load.expectErrors(TABLE, "cluster");
  }

  @Scenario
  void exceedDescriptorLimit() throws IOException {
    cluster.getNodes("server").forEach(server -> server.setDescriptorLimit(512));
    cluster.restartNodes("server");
    Command push = operator.tryPush(OTHER, "--partitions=600", "--wait", "--timeout=60s");
    if (push.isSuccessful()) {
      load.addTable(OTHER);
    } else {
      expectTrue(
          push.getJson().path("outcome").asText().equals("rejected"),
          "the outcome live or rejected: " + push);
    }
    load.getCallers().sendBulkBatches("c", 1, 0);
    long logBytes = Files.size(cluster.getNode("server-c-0").getLogFile());
    expectTrue(logBytes < 1_000_000, "a server log under 1 MB, got " + logBytes + " bytes");
  }

  @Scenario(groupsPerZone = 2, confinesGateways = true)
  void decommissionLastServerOfGroup() {
    cluster.addServer("server-c-2", "c");
    cluster.startNodes("server-c-2");
    String removedId =
        getGroup("server-c-0") == getGroup("server-c-2") ? "server-c-1" : "server-c-0";
    operator.runCommand("drain", removedId, "--wait");
    operator.runCommand("decommission", removedId);
    cluster.killNodes(removedId);
    waitUntil(
        "zone c has two copies, or doctor warns",
        () ->
            operator.getReplicaCount("c") == 2
                || operator.hasDoctorWarning("(?i)zone c", "copy|copies|replica"));
    load.expectServed(FIRST);
  }

  @Scenario
  void rejectManifestUploads() throws IOException {
    try (BucketProxy proxy = new BucketProxy(cluster.getNode("blob-service"), 5)) {
      operator.buildContent(SECOND, proxy.getOption());
      expectTrue(proxy.getManifestUploadCount() > 5, "a sixth upload of the manifest");
    }
    operator.tryPublish(SECOND, "--wait").expectSuccess();
    load.expectServed(SECOND);
  }

  private int getGroup(String serverId) {
    return operator.getServerStatus(serverId).required("group").asInt();
  }
}
