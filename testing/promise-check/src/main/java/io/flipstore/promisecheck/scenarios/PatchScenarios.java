package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.scenarios.PatchedSwaps.getSimilarContent;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Disk;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A patch that cannot be applied may cost a full download, and never an answer or a swap. */
record PatchScenarios(Cluster cluster, Operator operator, Load load, PatchedSwaps swaps) {
  private static final Content BASE = getSimilarContent(2);
  private static final Content PATCHED = getSimilarContent(3);
  private static final Content PATCHED_TWICE = getSimilarContent(4);

  PatchScenarios(Cluster cluster, Operator operator, Load load) {
    this(cluster, operator, load, new PatchedSwaps(cluster, operator, load));
  }

  /** The first build's patches are damaged before its publish, and the second's after it. */
  @Scenario(confinesGateways = true)
  void damagePatches() throws IOException {
    operator.completeSwap(BASE);
    damagePatchFiles(operator.buildContent(PATCHED));
    publishWithPatches(PATCHED);

    String buildId = operator.buildContent(PATCHED_TWICE);
    long initialFailureCount = getPatchFailureCount("server");
    cluster.partitionNodes("server", "blob-service");
    operator.tryPublish(PATCHED_TWICE).expectSuccess();
    damagePatchFiles(buildId);
    cluster.healNetwork();
    operator.watchVersion(4).expectSuccess();
    load.expectServed(PATCHED_TWICE);
    expectTrue(getPatchFailureCount("server") > initialFailureCount, "a server to reject a patch");
  }

  /** The table has no load before the swap, so no lookup finds the damage and repairs the base. */
  @Scenario(confinesGateways = true)
  void damagePatchBases() {
    Content base = BASE.withTable(OTHER.table());
    Content patched = PATCHED.withTable(OTHER.table());
    operator.completeSwap(base);
    String baseId = operator.getBuildId(base);
    cluster.getDisk("blob-service").damageFiles(baseId + "/00000.partition");
    cluster.getDisk("blob-service").deleteFiles(baseId + "/00001.partition");
    cluster.getDisk("server-b-0").deleteFiles(baseId + "*/0000[23].partition");
    cluster.getDisk("server-c-0").damageFiles(baseId + "*/0000[34].partition");
    swaps.expectPatchesUsed(() -> operator.completeSwap(patched), "server");
    expectTrue(getPatchFailureCount("server-c") > 0, "server-c-0 to reject its damaged base");
    load.addTable(patched);
  }

  @Scenario(
      groupsPerZone = {1, 2},
      settings = "server.transfer_rate=1MB")
  void replaceServersDuringPatch() {
    operator.completeSwap(BASE.withRowCount(100_000));
    cluster.addServer("server-c-9", "c");
    swaps.expectPatchesUsed(
        () -> {
          long version = operator.startSwap(PATCHED.withRowCount(100_000));
          cluster.killNodes("server-a-0", "server-c-0");
          cluster.eraseDisks("server-c-0");
          cluster.startNodes("server-a-0", "server-c-0", "server-c-9");
          operator.watchVersion(version).expectSuccess();
        },
        "server-b");
    load.expectServed(PATCHED);
    cluster.stopNodes("server-b");
    load.expectServed(PATCHED);
  }

  /** The first patch's base is rolled back. The second's is also purged. */
  @Scenario(confinesGateways = true)
  void rollBackBaseOfPatch() {
    operator.completeSwap(BASE);
    operator.buildContent(PATCHED);
    operator.rollBackTo(FIRST, "--wait");
    publishWithPatches(PATCHED);

    String buildId = operator.buildContent(PATCHED_TWICE);
    expectTrue(!cluster.findFiles(buildId + "/*.patch").isEmpty(), "patches of build " + buildId);
    operator.rollBackTo(FIRST, "--wait");
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    List<Path> baseFiles = cluster.findFiles(operator.getBuildId(PATCHED) + "*/*.partition");
    expectTrue(baseFiles.isEmpty(), "no file of the purged base, found " + baseFiles);
    operator.tryPublish(PATCHED_TWICE, "--wait").expectSuccess();
    load.expectServed(PATCHED_TWICE);
  }

  @Scenario(serversPerGroup = 2, confinesGateways = true)
  void doubleTableBetweenPatches() {
    operator.completeSwap(BASE);
    operator.completeSwap(PATCHED.withRowCount(45_000), Operator.INHERITED_LAYOUT);
    load.expectServed(PATCHED);
    operator.completeSwap(PATCHED_TWICE.withRowCount(90_000), "--partitions=16");
    load.getCallers().sendBulkBatches("c", 1, 89_000);
    swaps.pushWithPatches(getSimilarContent(5).withRowCount(90_000));
    load.getCallers().sendBulkBatches("c", 1, 89_000);
    expectTrue(getPatchFailureCount("server") == 0, "no rejected patch");
  }

  /** Leaves a missing, a corrupt, an empty and a substituted patch, and at least one intact one. */
  private void damagePatchFiles(String buildId) throws IOException {
    Disk bucket = cluster.getDisk("blob-service");
    List<Path> patches = bucket.findFiles(buildId + "/*.patch");
    // A partition whose alphabets change has no patch, which depends on the hash seed.
    expectTrue(patches.size() >= 5, "at least 5 patches, found " + patches);
    bucket.deleteFiles(buildId + "/" + patches.get(0).getFileName());
    bucket.damageFiles(buildId + "/" + patches.get(1).getFileName());
    Files.write(patches.get(2), new byte[0]);
    Files.write(patches.get(3), Files.readAllBytes(patches.get(4)));
  }

  private void publishWithPatches(Content content) {
    swaps.expectPatchesUsed(() -> operator.tryPublish(content, "--wait").expectSuccess(), "server");
    load.expectServed(content);
  }

  private long getPatchFailureCount(String selector) {
    return cluster.sumServerMetric("patch_failures_total", selector);
  }
}
