package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The state that the old installation writes, and what the tested one must be able to do with it.
 */
record OldState(Cluster cluster, Operator operator, Load load) {

  private static final Content LIVE = SECOND.withChangedPercent(8);
  private static final Content DROPPED = OTHER.withRowCount(9);
  private static final Content UNPUBLISHED = FOURTH;
  private static final Content PATCHED = THIRD.withChangedPercent(8);
  private static final String UNPUBLISHED_BUILD_ID = "00000000000000aa";

  /** Makes the partitions large enough for patches. */
  private static final String PARTITIONS_OPTION = "--partitions=2";

  /** Writes {@code state.tar.xz} to the scenario's output directory. It runs only by name. */
  @Scenario(
      coordinatorCount = 3,
      isUpgrade = true,
      settings = "coordinator.unpublished_build_retention=36500d")
  void writeUpgradeFixture() {
    writeState();
    cluster.writeArchive(cluster.getDirectory().resolve("state.tar.xz"));
  }

  /** Ends with every node stopped. */
  void writeState() {
    operator.completeSwap(LIVE, PARTITIONS_OPTION);
    operator.completeSwap(DROPPED);
    operator.runCommand("drop", DROPPED.table(), "--yes");
    operator.buildContent(UNPUBLISHED, "--build-id=" + UNPUBLISHED_BUILD_ID);
    operator.runCommand("policy", TABLE, "--retained-build-count=9");
    operator.runCommand("freeze", TABLE);
    load.expectServed(LIVE);
    load.allowErrors();
    cluster.stopNodes(Cluster.ALL_NODES);
  }

  /** Has the effect of {@link #writeState} without the old installation. */
  void extractFixture(String commit) throws IOException {
    String name = "state-" + commit + ".tar.xz";
    Path archive = cluster.getDirectory().resolve(name);
    try (InputStream input = requireNonNull(OldState.class.getResourceAsStream("/" + name))) {
      Files.copy(input, archive);
    }
    cluster.extractArchive(archive);
    operator.recordExistingVersion(FIRST, 1);
    operator.recordExistingVersion(LIVE, 2);
    operator.recordExistingVersion(DROPPED, 1);
    operator.setBuildId(UNPUBLISHED, UNPUBLISHED_BUILD_ID);
    load.allowErrors();
    load.getCallers().startGatewayCallers();
  }

  void upgradeAndCheckState() {
    cluster.upgradeInstallation();
    // Without the bucket, the servers can only answer from the old installation's files.
    cluster.partitionNodes("server", "blob-service");
    cluster.startNodes(Cluster.ALL_NODES);
    load.getCallers().startJavaCallers();
    load.expectRecovery(LIVE);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
    operator.rollBackTo(LIVE, "--to=2", "--wait");
    expectTrue(
        cluster.sumServerMetric("downloaded_bytes_total", "server") == 0,
        "no download from a peer");
    cluster.healNetwork();
    checkTables();
  }

  /** Restores the coordinators from records that only the old installation has written. */
  void restoreAndCheckState() {
    cluster.upgradeInstallation();
    cluster.eraseDisks("coordinator");
    cluster.startNodes("blob-service");
    cluster.launchNodes("coordinator", "server", "gateway");
    // The restore is refused until most servers answer.
    waitUntil(
        "a successful restore",
        () -> operator.startCommand("coordinator", "restore").isSuccessful());
    cluster.waitUntilReady(Cluster.ALL_NODES);
    load.getCallers().startJavaCallers();
    load.expectRecovery(LIVE);
    checkTables();
  }

  private void checkTables() {
    operator.startCommand("get", DROPPED.table(), "key").expectFailure();
    operator.completeSwap(DROPPED.withGeneration(2));
    JsonNode policy = operator.runCommand("policy", TABLE);
    expectTrue(
        policy.findPath("retained_build_count").asInt() == 9,
        "retained_build_count 9 in " + policy);

    // The base of the patches is LIVE, whose files the old installation wrote.
    operator.buildContent(PATCHED, Operator.INHERITED_LAYOUT);
    operator.tryPublish(UNPUBLISHED).expectFailure();
    operator.runCommand("unfreeze", TABLE);
    operator.tryPublish(UNPUBLISHED, "--wait").expectSuccess();
    load.expectServed(UNPUBLISHED);
    new PatchedSwaps(cluster, operator, load)
        .expectPatchesUsed(() -> operator.tryPublish(PATCHED, "--wait").expectSuccess(), "server");
    load.expectServed(PATCHED);
    expectTrue(cluster.sumServerMetric("patch_failures_total", "server") == 0, "no rejected patch");
  }
}
