package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.COORDINATOR_IDS;
import static io.flipstore.integration.coordinator.CoordinatorCluster.getOtherIds;
import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartGateTest extends LoadedCoordinatorTestBase {
  /** Without the gate, the old disk and the lagging member elect a leader that lacks version 2. */
  @Test
  void oldDiskAndLaggingMemberWaitForTheThird(@TempDir Path oldDisk) throws Exception {
    String leaderId = cluster.waitForFullQuorum();
    String laggingId = getOtherIds(leaderId).getFirst();
    String restoredId = getOtherIds(leaderId).getLast();
    cluster.nodes.pauseNode(restoredId);
    FileUtils.copyDirectory(cluster.nodes.getDataDirectory(restoredId).toFile(), oldDisk.toFile());
    cluster.nodes.resumeNode(restoredId);
    cluster.nodes.killNode(laggingId);
    driver.pushGeneration(2);
    cluster.nodes.killNode(leaderId);
    eraseDisk(restoredId);
    FileUtils.copyDirectory(oldDisk.toFile(), cluster.nodes.getDataDirectory(restoredId).toFile());

    launchNodes(getOtherIds(leaderId));
    waitForGateReason(getOtherIds(leaderId), "has seen newer state");
    cluster.nodes.launchNode(leaderId);

    cluster.waitForFullQuorum();
    assertThat(waitForOutcome(2)).isEqualTo(SwapOutcome.LIVE);
    assertNextVersion(3);
  }

  @Test
  void emptyAndDamagedDisksCatchUpUnderLiveLeader() throws Exception {
    String leaderId = cluster.waitForFullQuorum();
    String emptyId = getOtherIds(leaderId).getFirst();
    String damagedId = getOtherIds(leaderId).getLast();
    eraseDisk(emptyId);
    cluster.nodes.restartNode(emptyId);
    cluster.nodes.killNode(damagedId);
    damageDisk(damagedId);
    cluster.nodes.restartNode(damagedId);

    cluster.nodes.killNode(leaderId);
    assertNextVersion(2);
    cluster.nodes.launchNode(leaderId);
  }

  @Test
  void leaderWithDamagedDiskCatchesUpWhenFollowerRestarts() throws Exception {
    String leaderId = cluster.waitForFullQuorum();
    damageDisk(leaderId);
    cluster.nodes.restartNode(getOtherIds(leaderId).getFirst());

    cluster.waitForFullQuorum();
    assertThat(cluster.nodes.getLogFile(leaderId)).content().contains("database is unreadable");
    assertNextVersion(2);
  }

  @Test
  void memberRestartsWithEmptyDiskWhileAnotherIsDead() throws Exception {
    String leaderId = cluster.waitForFullQuorum();
    String deadId = getOtherIds(leaderId).getFirst();
    cluster.nodes.killNode(deadId);
    driver.publishGeneration(2);

    eraseDisk(leaderId);
    cluster.nodes.restartNode(leaderId);

    assertThat(waitForOutcome(2)).isEqualTo(SwapOutcome.LIVE);
    cluster.nodes.restartNode(deadId);
    assertNextVersion(3);
  }

  @Test
  void memberThatSkippedEpochsRejoinsLeaderThatItCouldNotReach() throws Exception {
    String leaderId = cluster.waitForFullQuorum();
    String restartedId = getOtherIds(leaderId).getFirst();
    cluster.nodes.killNode(restartedId);
    cluster.network.blockLink(leaderId, restartedId);
    cluster.nodes.launchNode(restartedId);
    prepareWait().until(() -> cluster.getStatus(restartedId).role() == CoordinatorRole.ELECTING);

    cluster.network.unblockAllLinks();

    cluster.waitForFullQuorum();
    assertNextVersion(2);
  }

  @Test
  void lookupsContinueWhileAllAreDownAndTwoSufficeToRestart() throws Exception {
    driver.publishGeneration(2);
    for (String id : COORDINATOR_IDS) {
      cluster.nodes.killNode(id);
    }
    CommandResult status = cluster.testCluster.runCommand("status").assertExitCode(1);
    assertThat(status.stderr()).contains("No coordinator leader answered");
    cluster.waitForAnswers();

    launchNodes(COORDINATOR_IDS.subList(0, 2));

    assertThat(waitForOutcomeAfterElection(2)).isEqualTo(SwapOutcome.LIVE);
    cluster.nodes.launchNode(COORDINATOR_IDS.getLast());
  }

  @Test
  void restoreRecoversAcknowledgedPublishAfterAllDisksAreLost() throws Exception {
    cluster.testCluster.runCommand("coordinator", "restore").assertExitCode(1);
    cluster.testCluster.pushTable("dropped", Map.of("key", "42"));

    cluster.network.blockLink(ProxyNetwork.SERVERS, CoordinatorCluster.BLOB_SERVICE);
    BuildId acknowledgedBuild = driver.publishGeneration(2).getFirst().buildId();
    // The servers keep the dropped table in their routing.
    for (String id : COORDINATOR_IDS) {
      cluster.network.blockLink(ProxyNetwork.SERVERS, id);
    }
    cluster.client.dropTable("dropped");
    for (String id : COORDINATOR_IDS) {
      eraseDisk(id);
    }
    cluster.network.unblockAllLinks();
    launchNodes(COORDINATOR_IDS);
    waitForGateReason(COORDINATOR_IDS, "Run 'flipstore coordinator restore'");

    cluster.testCluster.runCommand("coordinator", "restore").assertSuccess();

    cluster.waitForFullQuorum();
    VersionStatus restored = cluster.client.getTableStatus(cluster.getTable()).versions().getLast();
    assertThat(restored.version()).isGreaterThan(1000);
    assertThat(restored.buildId()).isEqualTo(acknowledgedBuild);
    assertThat(waitForOutcome(restored.version())).isEqualTo(SwapOutcome.LIVE);
    assertThat(cluster.client.getTableStatus("dropped").isDropped()).isTrue();
    driver.pushGeneration(3);
  }

  private SwapOutcome waitForOutcomeAfterElection(long version) {
    cluster.waitForLeader(COORDINATOR_IDS);
    return waitForOutcome(version);
  }

  private void assertNextVersion(int version) throws IOException {
    assertThat(driver.publishGeneration(version).getFirst().version()).isEqualTo(version);
    assertThat(waitForOutcome(version)).isEqualTo(SwapOutcome.LIVE);
  }

  private void damageDisk(String id) throws IOException {
    Path files = cluster.nodes.getDataDirectory(id).resolve("zookeeper/version-2");
    try (Stream<Path> paths = Files.list(files)) {
      for (Path path : paths.toList()) {
        Files.writeString(path, "1234567890123456");
      }
    }
  }

  private void eraseDisk(String id) throws Exception {
    cluster.nodes.killNode(id);
    PathUtils.deleteDirectory(cluster.nodes.getDataDirectory(id));
  }

  private void launchNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      cluster.nodes.launchNode(id);
    }
  }

  private void waitForGateReason(List<String> ids, String reason) {
    prepareWait()
        .untilAsserted(
            () -> ids.forEach(id -> assertThat(cluster.getStatus(id).reason()).contains(reason)));
  }
}
