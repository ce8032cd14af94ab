package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.reconciler.BuildDescription;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How suppressions and the other swaps of a table share its version numbers and its time. */
class SuppressionScenarioTest extends ScenarioFixture {
  private BuildDescription firstBuild;
  private int nextKey;

  @BeforeEach
  void publishTwoVersions() {
    firstBuild = createSmallBuild();
    swapTo(firstBuild);
    swapTo(createSmallBuild());
  }

  @Test
  void concurrentChangesShareOneVersionAndDownloadNoPartition() {
    long downloadedBytes = cluster.getDownloadedBytes();
    suppressKey();
    suppressKey();
    assertThat(waitForSuppression(suppressKey())).isLessThan(3_000);
    assertThat(getNewestVersion().version()).isEqualTo(3);
    assertThat(getNewestVersion().suppressedKeyCount()).isEqualTo(3);
    assertThat(getNewestVersion().isSuppression()).isTrue();
    // Release 0.4.0 cannot read a status with another kind.
    assertThat(getNewestVersion().kind()).isEqualTo(VersionKind.PUBLISH);
    assertThat(cluster.getDownloadedBytes()).isEqualTo(downloadedBytes);
  }

  @Test
  void suppressionsUseUpNeitherTheHistoryNorTheRollbackTarget() {
    for (int count = 0; count < 260; count++) {
      waitForSuppression(suppressKey());
    }
    long downloadedBytes = cluster.getDownloadedBytes();
    assertThat(getTableStatus().versions()).hasSize(2 + 32);
    VersionStatus rollback = rollBack(null);
    assertThat(rollback.buildId()).isEqualTo(firstBuild.buildId());
    assertThat(rollback.suppressedKeyCount()).isEqualTo(260);
    assertThat(cluster.getDownloadedBytes()).isEqualTo(downloadedBytes);
  }

  @Test
  void suppressionsFailNoConditionalPublish() {
    for (int count = 0; count < 40; count++) {
      waitForSuppression(suppressKey());
    }
    assertThat(publishIfVersion(1).reason()).contains("--if-version is 1");
    assertThat(dryRunIfVersion(2)).isEqualTo(PublishResult.State.ADMISSIBLE);
    assertThat(dryRunIfVersion(40)).isEqualTo(PublishResult.State.ADMISSIBLE);
    // The history no longer has version 3.
    assertOutcome(publishIfVersion(3).version(), SwapOutcome.LIVE);
    assertThat(dryRunIfVersion(3)).isEqualTo(PublishResult.State.REJECTED);
  }

  @Test
  void downloadKeepsItsFilesAndFinishesDuringConstantSuppressions() {
    long downloadedBytes = cluster.getDownloadedBytes();
    BuildDescription build = createLargeBuild(120);
    long version = cluster.startSwap(TABLE, build);
    int suppressionCount = 0;
    for (; followRetries(version).outcome() == SwapOutcome.PENDING; suppressionCount++) {
      assertThat(waitForSuppression(suppressKey())).isLessThan(10_000);
    }
    assertThat(suppressionCount).isBetween(40, 100);
    assertThat(followRetries(version).outcome()).isEqualTo(SwapOutcome.LIVE);
    assertThat(cluster.getDownloadedBytes() - downloadedBytes)
        .isEqualTo(6 * build.partitionBytes().stream().mapToLong(Long::longValue).sum());
  }

  @Test
  void renumberedVersionKeepsItsDeadline() {
    long startMillis = cluster.getNowMillis();
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    cluster.scheduler.runFor(20 * MINUTE_MILLIS);
    waitForSuppression(suppressKey());
    assertThat(dryRunIfVersion(version)).isNotEqualTo(PublishResult.State.REJECTED);
    assertThat(dryRunIfVersion(version - 1)).isEqualTo(PublishResult.State.REJECTED);
    assertOutcome(version + 2, SwapOutcome.ROLLED_BACK);
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(30 * MINUTE_MILLIS);

    waitForSuppression(suppressKey());
    assertThat(getTableStatus().swapFailure()).contains("rolled back");
  }

  @Test
  void suppressionDoesNotExpireWhileTheRenumberedVersionLacksItsRecord() {
    long version = cluster.startSwap(TABLE, createCorruptBuild());
    cluster.scheduler.runFor(5_000);
    cluster.blobStore.maxRecordsPerRound = 0;
    suppressKey();
    cluster.scheduler.runFor(35 * MINUTE_MILLIS);
    assertThat(cluster.servers)
        .allMatch(server -> server.findServedVersion(TABLE, version + 1) != null);
  }

  @Test
  void waitsForTheCanaryCheck() {
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, 60_000, 200, 1, 0.5, false, 5, 86_400_000));
    new SimulatedTraffic(cluster, TABLE, ZONES);
    long version = cluster.startSwap(TABLE, createSmallBuild());
    waitUntilActive("a", version);
    long sequence = suppressKey();
    cluster.scheduler.runFor(30_000);
    assertThat(getTableStatus().activeVersions()).containsEntry("b", version - 1);
    assertThat(getStatus(sequence).waitReason()).contains("version " + version, "hit rates");
    waitForSuppression(sequence);
    assertOutcome(version, SwapOutcome.LIVE);
  }

  @Test
  void clientsLeaveADeadZoneButTheWaitLastsUntilItsLeasesEnd() {
    killZone("c");
    long sequence = suppressKey();
    cluster.scheduler.runFor(10_000);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(3L);
    assertThat(getStatus(sequence).pendingServerIds()).hasSize(4);
    assertThat(waitForSuppression(sequence)).isGreaterThan(28 * MINUTE_MILLIS);
  }

  @Test
  void needsTheFeatureLevelAndTheNewestListAsItsBase() {
    cluster.servers.getFirst().maxFeatureLevel = 0;
    cluster.scheduler.runFor(2_000);
    assertThatThrownBy(this::suppressKey).hasMessageContainingAll("feature level 1", "server-0");
    cluster.servers.getFirst().maxFeatureLevel = 1;
    cluster.scheduler.runFor(2_000);
    suppressKey();
    assertThat(getReconciler().replaceSuppressionList(TABLE, "", "f".repeat(64), 1)).isFalse();
  }

  private long suppressKey() {
    return SuppressionOperator.changeList(cluster, getReconciler(), TABLE, nextKey++, false)
        .sequence();
  }

  /** Returns the simulated duration. */
  private long waitForSuppression(long sequence) {
    long startMillis = cluster.getNowMillis();
    assertThat(
            cluster.scheduler.runUntil(
                () -> getStatus(sequence).waitReason() == null, 31 * MINUTE_MILLIS, 100))
        .isTrue();
    return cluster.getNowMillis() - startMillis;
  }

  private SuppressionStatus getStatus(long sequence) {
    return getReconciler().getSuppressionStatus(TABLE, sequence);
  }

  private VersionStatus getNewestVersion() {
    return getTableStatus().versions().getLast();
  }

  private VersionStatus followRetries(long version) {
    VersionStatus status = getReconciler().getVersionStatus(TABLE, version);
    return status.retryVersion() == null ? status : followRetries(status.retryVersion());
  }

  private PublishResult publishIfVersion(long version) {
    return cluster.publishBuild(createRequest(version));
  }

  private PublishResult.State dryRunIfVersion(long version) {
    var request = createRequest(version).toDatasetRequest();
    return getReconciler()
        .dryRunPublish(request, cluster.blobStore.describeBuilds(request.builds()))
        .state();
  }

  private PublishRequest createRequest(long ifVersion) {
    return new PublishRequest(
        TABLE,
        createSmallBuild().buildId(),
        false,
        cluster.createIdempotencyKey(),
        null,
        ifVersion,
        false);
  }
}
