package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.format.Manifest;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.load.data.GeneratedRecordSource;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Swaps builds that differ in 8% of their rows, and counts the bytes that real servers download.
 */
class PatchSwapTest {
  private static final int ROW_COUNT = 20_000;

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(options -> options.groupsPerZone(1));

  private final CoordinatorClient coordinator =
      CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
  private final SwapWaiter waiter = new SwapWaiter(coordinator, Duration.ofMinutes(3), _ -> {});

  @AutoClose private BlobStore store;
  private GeneratedTable table;
  private Manifest first;

  @BeforeEach
  void publishFirstGeneration(TestInfo test) throws IOException {
    store = CLUSTER.openBlobStore();
    table =
        new GeneratedTable(
            1, test.getTestMethod().orElseThrow().getName(), RecordShape.HEX, ROW_COUNT, 8);
    first = buildGeneration(1, BuildSettings.DEFAULTS.withPartitionCount(4));
    swapTo(first, 1);
  }

  @Test
  void serversDownloadOnlyPatchesAndCommandsShowTheSavings() throws Exception {

    Manifest second = buildGeneration(2, BuildSettings.DEFAULTS);

    assertThat(swapTo(second, 2))
        .isBetween((double) second.getTransferBytes() / second.getSizeBytes(), 0.10);

    assertThat(coordinator.getVersionStatus(table.getName(), 2).savedBytes())
        .isEqualTo(second.getSavedBytes());
    assertThat(CLUSTER.runCommand("status").stdout())
        .containsPattern(table.getName() + " .*\\(9\\d%\\)");
    assertThat(CLUSTER.runCommand("inspect", table.getName(), second.buildId()).stdout())
        .contains("4 against build " + first.buildId());
  }

  @Test
  void missingOrDamagedPatchOrBaseCostsOneFullFileEach() throws Exception {

    Manifest second = buildGeneration(2, BuildSettings.DEFAULTS);
    store.delete(BucketLayout.getPatchKey(table.getName(), second.buildId(), 0));
    String damagedKey = BucketLayout.getPatchKey(table.getName(), second.buildId(), 1);
    store.put(
        damagedKey, damageMiddle(store.get(damagedKey, /* maxBytes= */ 1 << 30).orElseThrow()));
    for (LocalNode server : CLUSTER.getLocalCluster().getNodes(NodeRole.SERVER)) {
      Path base =
          CLUSTER
              .getLocalCluster()
              .getDataDirectory(server.id())
              .resolve(
                  "tables",
                  table.getName(),
                  first.buildId().toString(),
                  BucketLayout.getPartitionFileName(2));
      if (Files.exists(base)) {
        Files.write(base, damageMiddle(Files.readAllBytes(base)), StandardOpenOption.WRITE);
      }
    }
    double failureCount = sumMetric("patch_failures_total");

    assertThat(swapTo(second, 2)).isBetween(0.75, 0.85);
    assertThat(sumMetric("patch_failures_total")).isEqualTo(failureCount + 3);
  }

  @Test
  void purgedBaseCostsFullDownloadAndRollbackChangesTheNextBase() throws Exception {

    Manifest second = buildGeneration(2, BuildSettings.DEFAULTS);
    swapTo(second, 2);
    Manifest third = buildGeneration(3, BuildSettings.DEFAULTS);
    CLUSTER.runCommand("rollback", table.getName(), "--wait").assertSuccess();
    assertThat(buildGeneration(2, BuildSettings.DEFAULTS).baseBuildId()).isEqualTo(first.buildId());
    CLUSTER.runCommand("purge", table.getName(), "--yes", "--wait").assertSuccess();

    assertThat(store.list(BucketLayout.getBuildPrefix(table.getName(), second.buildId())))
        .isEmpty();
    assertThat(third.baseBuildId()).isEqualTo(second.buildId());
    assertThat(swapTo(third, 3)).isBetween(1.0, 1.02);
  }

  private Manifest buildGeneration(int generation, BuildSettings settings) throws IOException {
    return new TableBuilder(store, settings.withThreadCount(2), BuildProgress.NONE)
        .build(table.getName(), new GeneratedRecordSource(table, generation));
  }

  /**
   * Publishes {@code build}, checks answers, and returns the downloaded bytes over the build's
   * size.
   */
  private double swapTo(Manifest build, int generation) throws IOException {
    double initialBytes = sumMetric("downloaded_bytes_total");
    long version =
        waiter.publish(PublishRequest.create(table.getName(), build.buildId())).version();
    assertThat(waiter.waitForOutcome(table.getName(), version, _ -> {}).outcome())
        .isEqualTo(SwapOutcome.LIVE);
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      for (long index = 0; index < table.getKeySpaceSize(); index += 23) {
        LookupResult result = client.get(table.getName(), table.getKey(index));
        assertThat(
                table.matchesAnswer(index, generation, result.isPresent() ? result.value() : null))
            .isTrue();
      }
    }
    return (sumMetric("downloaded_bytes_total") - initialBytes) / (double) build.getSizeBytes();
  }

  private static double sumMetric(String name) throws IOException {
    double sum = 0;
    for (LocalNode server : CLUSTER.getLocalCluster().getNodes(NodeRole.SERVER)) {
      sum += CLUSTER.fetchMetric(server.id(), "flipstore_server_" + name);
    }
    return sum;
  }

  /** Damages many records, because a patch does not read the rows that it replaces. */
  private static byte[] damageMiddle(byte[] content) {
    Arrays.fill(content, content.length / 2, content.length / 2 + 2000, (byte) 1);
    return content;
  }
}
