package io.flipstore.simulation;

import static io.flipstore.simulation.SimulatedDisk.PATCH_SIZE_RATIO;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.reconciler.BuildDescription;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Checks that placement and deletion leave servers their bases, and that a fallback fails no swap.
 */
class PatchScenarioTest extends ScenarioFixture {
  private static final Offset<Double> TOLERANCE = Offset.offset(0.005);

  private BuildDescription first;

  @BeforeEach
  void swapToFirstBuild() {
    first = createLargeBuild(20);
    swapTo(first);
  }

  @Test
  void consecutiveSwapsDownloadOnlyPatches() {
    BuildDescription build = first;
    for (int count = 0; count < 5; count++) {
      build = createPatchedBuild(build);
      assertThat(measureSwap(build)).isCloseTo(PATCH_SIZE_RATIO, TOLERANCE);
    }
  }

  @Test
  void missingPatchesCostOneFullDownload() {
    BuildDescription next = createPatchedBuild(first);
    cluster.blobStore.missingPatches.add(next.buildId());

    assertThat(measureSwap(next)).isCloseTo(1, TOLERANCE);
  }

  @Test
  void damagedPatchesCostOneFullDownload() {
    BuildDescription next = createPatchedBuild(first);
    cluster.blobStore.damagedPatches.add(next.buildId());

    assertThat(measureSwap(next)).isCloseTo(1 + PATCH_SIZE_RATIO, TOLERANCE);
  }

  @Test
  void damagedBaseCostsOnlyItsServerFullDownloads() {
    cluster.servers.getFirst().disk.damagedBases.add(first.buildId());

    assertThat(measureSwap(createPatchedBuild(first)))
        .isBetween(1.0 / 12, PATCH_SIZE_RATIO + 1.5 / 12);
  }

  @Test
  void newServerDoesNotMoveThePartitionsOfOthers() {
    cluster.addServer("a");
    cluster.scheduler.runFor(3_000);

    // It receives a third of one of six copies, of the base or of the new build or of both.
    assertThat(measureSwap(createPatchedBuild(first))).isLessThan(PATCH_SIZE_RATIO + 2.0 / 18);
  }

  @Test
  void rollbackBetweenBuildAndPublishCostsAtMostOneFullDownload() {
    BuildDescription second = createPatchedBuild(first);
    measureSwap(second);
    BuildDescription third = createPatchedBuild(second);
    rollBack(null);

    assertThat(measureSwap(third)).isLessThan(1.005);
  }

  @Test
  void doubledTableIsDownloadedOnceAndThenPatched() {
    BuildDescription doubled =
        cluster.blobStore.createBuild(cluster.random, 48, first.partitionBytes().getFirst());

    assertThat(measureSwap(doubled)).isCloseTo(1, TOLERANCE);
    assertThat(measureSwap(createPatchedBuild(doubled))).isCloseTo(PATCH_SIZE_RATIO, TOLERANCE);
  }

  private BuildDescription createPatchedBuild(BuildDescription base) {
    return cluster.blobStore.createPatchedBuild(cluster.random, base);
  }

  /** Returns the bytes that all servers receive over the size of the build's six copies. */
  private double measureSwap(BuildDescription build) {
    cluster.servers.forEach(server -> server.disk.receivedBytes = 0);
    swapTo(build);
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertTwoReplicasInEveryZone();
    return cluster.servers.stream().mapToDouble(server -> server.disk.receivedBytes).sum()
        / (6.0 * (double) build.toSummary().sizeBytes());
  }
}
