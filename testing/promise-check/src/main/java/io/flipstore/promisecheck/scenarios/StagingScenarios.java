package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.time.Duration;

/**
 * Builds that are staged and not published. {@code stage} is not recorded as a submission, so any
 * answer from such a build breaks P1.
 */
record StagingScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(groupsPerZone = {1, 2})
  void stageBuildAndRestart() {
    stageContent(SECOND);
    load.allowErrors();
    cluster.killNodes(Cluster.ALL_NODES);
    cluster.startNodes(Cluster.ALL_NODES);
    load.expectRecovery(FIRST);
    Fault.ERASE_DISK.injectFor(Duration.ZERO, cluster, "coordinator");
    operator.runCommand("coordinator", "restore");
    cluster.waitUntilReady("coordinator");
    load.expectServed(FIRST);
    publishStagedContent(SECOND);
    long downloadedBytes = cluster.sumServerMetric("downloaded_bytes_total", "server");
    expectTrue(
        downloadedBytes == 0, "no download since the restart, got " + downloadedBytes + " bytes");
  }

  /** Clients must not take the staged build for the successor of a version whose leases end. */
  @Scenario(deadlineSeconds = 30)
  void stageBuildPastLeases() {
    stageContent(SECOND);
    load.allowErrors();
    cluster.killNodes("coordinator");
    load.expectErrors(TABLE, ".");
    cluster.startNodes("coordinator");
    load.expectRecovery(FIRST);
    cluster.partitionNodes("server", "blob-service");
    publishStagedContent(SECOND);
  }

  @Scenario(confinesGateways = true)
  void stageBuildAndPublishAnother() {
    operator.buildContent(SECOND);
    stageContent(THIRD);
    stageContent(FOURTH);
    operator.tryPublish(SECOND, "--wait").expectSuccess();
    load.expectServed(SECOND);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
    cluster.partitionNodes("server", "blob-service");
    publishStagedContent(FOURTH);
  }

  private void stageContent(Content content) {
    operator.runCommand("stage", TABLE, operator.buildContent(content), "--wait");
    load.expectServed(FIRST);
  }

  private void publishStagedContent(Content content) {
    JsonNode status = operator.getTableStatus(TABLE);
    expectTrue(
        status.path("staged_build").toString().contains(operator.getBuildId(content)),
        "the staged build in " + status);
    operator.tryPublish(content, "--wait").expectSuccess();
    load.expectServed(content);
  }
}
