package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.PublishResult.State;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each replica group has two servers. */
class DiskAdmissionScenarioTest extends ScenarioFixture {
  private static final DiskReport EMPTY_DISK =
      new DiskReport("/disk", DiskState.HEALTHY, 0, null, 0, 1_000);

  private void reportDisks(DiskReport... disks) {
    getServersOfZone("a").forEach(server -> server.diskReports = List.of(disks));
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }

  private PublishResult publishPartitions(int partitionCount, long sizeBytes) {
    return requestPublish(
        TABLE, cluster.blobStore.createBuild(cluster.random, partitionCount, sizeBytes));
  }

  @Test
  void partitionsMustFitOnIndividualDisks() {
    reportDisks(EMPTY_DISK, EMPTY_DISK, EMPTY_DISK);

    assertThat(publishPartitions(2, 1_500).reason()).contains("must fit on one disk");
    assertThat(publishPartitions(7, 700).state()).isEqualTo(State.REJECTED);
    swapTo(cluster.blobStore.createBuild(cluster.random, 20, 200));
  }

  @Test
  void refusalNamesTheFailedDiskBesideTheNoticeOfAHealthyOne() {
    reportDisks(
        new DiskReport("/data", DiskState.HEALTHY, 0, "Erase the original", 0, 0),
        new DiskReport("/disk", DiskState.READ_ONLY, 600, "Disk /disk is read-only", 0, 0));
    assertThat(publishPartitions(2, 100).reason()).contains("Disk /disk is read-only");
  }

  @Test
  void publishWaitsForDiskThatFailedRecentlyAndIsRefusedLater() {
    String problem = "Disk /disk is read-only";
    reportDisks(new DiskReport("/disk", DiskState.READ_ONLY, 600, problem, 0, 0));
    assertThat(publishPartitions(2, 100).reason()).contains("not enough disk space", problem);

    reportDisks(new DiskReport("/disk", DiskState.READ_ONLY, 5, problem, 0, 0));
    assertThat(publishPartitions(2, 100).reason()).contains("waiting for disk space");
  }
}
