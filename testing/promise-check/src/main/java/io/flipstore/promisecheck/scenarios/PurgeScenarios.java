package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;
import static io.flipstore.promisecheck.scenarios.PatchedSwaps.getSimilarContent;

import io.flipstore.promisecheck.cluster.BucketProxy;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** {@code purge --wait} may exit with 0 only when no file of the purged builds is left. */
record PurgeScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(groupsPerZone = 2)
  void purgeDuringSwap() {
    operator.runCommand("policy", TABLE, "--soak-time=10s");
    long version = operator.startSwap(SECOND);
    tryPurge(operator.getBuildId(FIRST));
    operator.watchVersion(version).expectSuccess();
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    expectNoFiles(operator.getBuildId(FIRST));
    operator.startCommand("rollback", TABLE).expectFailure();
    load.expectServed(SECOND);
  }

  @Scenario
  void purgeInterruptedBuild() throws IOException {
    String buildId = "00000000000000aa";
    try (BucketProxy proxy = new BucketProxy(cluster.getNode("blob-service"), Integer.MAX_VALUE)) {
      Command build = operator.startBuild(SECOND, "--build-id=" + buildId, proxy.getOption());
      waitUntil("the partitions are uploaded", () -> proxy.getManifestUploadCount() > 0);
      build.killProcess();
    }
    operator.completeSwap(THIRD);
    Command purge = tryPurge(buildId);
    expectTrue(
        purge.isSuccessful() || purge.getAllOutput().contains(buildId),
        "the remaining build to be listed: " + purge);
  }

  @Scenario(groupsPerZone = 2)
  void purgeDecommissionedServer() {
    operator.completeSwap(SECOND);
    cluster.killNodes("server-c-0");
    waitUntil(
        "the dead server is decommissioned",
        () -> operator.startCommand("decommission", "server-c-0").isSuccessful());
    Command purge = tryPurge(operator.getBuildId(FIRST));
    expectTrue(purge.getAllOutput().contains("server-c-0"), "server-c-0 to be listed: " + purge);
  }

  @Scenario
  void purgePatchesAndTheirBase() {
    PatchedSwaps swaps = new PatchedSwaps(cluster, operator, load);
    operator.completeSwap(getSimilarContent(2));
    swaps.pushWithPatches(getSimilarContent(3));
    swaps.pushWithPatches(getSimilarContent(4));
    operator.runCommand("purge", TABLE, "--yes", "--wait");
    expectNoFiles(operator.getBuildId(getSimilarContent(2)));
    expectNoFiles(operator.getBuildId(getSimilarContent(3)));

    Fault.ERASE_DISK.injectFor(Duration.ZERO, cluster, "server-c");
    cluster.waitUntilReady("server-c");
    swaps.pushWithPatches(getSimilarContent(5));
  }

  private Command tryPurge(String buildId) {
    expectTrue(
        !cluster.findFiles(buildId).isEmpty(), "files of build " + buildId + " before the purge");
    Command purge = operator.startCommand("purge", TABLE, "--yes", "--wait", "--timeout=10s");
    if (purge.isSuccessful()) {
      expectNoFiles(buildId);
    } else {
      purge.expectFailure();
    }
    return purge;
  }

  private void expectNoFiles(String buildId) {
    List<Path> files = cluster.findFiles("/" + buildId + "*/*.pa");
    expectTrue(files.isEmpty(), "no partition or patch after purge exited with 0, found " + files);
  }
}
