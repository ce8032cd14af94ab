package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.PublishRecord;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Checks that a change is acknowledged only once a witness of the start gate has it. */
class WitnessTest {
  private static final String COORDINATOR_ID = "coordinator-0";
  private static final String BLOB_SERVICE_ID = "blob-service";
  private static final List<String> SERVER_IDS = List.of("server-a-0", "server-a-1");

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  private final LocalCluster nodes = CLUSTER.getLocalCluster();
  private final CoordinatorClient client =
      CoordinatorClient.create(nodes.loadConfiguration(), Duration.ZERO);

  @BeforeEach
  void startNodes() throws Exception {
    nodes.startAllNodes();
  }

  @Test
  void oldDiskCannotLoseRollbackAcknowledgedDuringBlobOutage(@TempDir Path oldDisk)
      throws Exception {
    CLUSTER.pushTable("reverted", Map.of("key", "first"));
    CLUSTER.pushTable("reverted", Map.of("key", "second"));
    Path disk = nodes.getDataDirectory(COORDINATOR_ID);
    nodes.pauseNode(COORDINATOR_ID);
    FileUtils.copyDirectory(disk.toFile(), oldDisk.toFile());
    nodes.resumeNode(COORDINATOR_ID);

    nodes.killNode(BLOB_SERVICE_ID);
    for (String id : SERVER_IDS) {
      nodes.pauseNode(id);
    }
    RollbackRequest request = RollbackRequest.create("reverted");
    assertThat(client.requestRollback(request).state()).isEqualTo(PublishResult.State.RESERVED);
    for (String id : SERVER_IDS) {
      nodes.resumeNode(id);
    }
    prepareWait()
        .until(() -> client.requestRollback(request).state() == PublishResult.State.PUBLISHED);

    nodes.killAllNodes();
    PathUtils.deleteDirectory(disk);
    FileUtils.copyDirectory(oldDisk.toFile(), disk.toFile());
    nodes.restartNode(BLOB_SERVICE_ID);
    nodes.restartNode(COORDINATOR_ID);
    waitForGateReason("only 0 of 2 servers answer");
    for (String id : SERVER_IDS) {
      nodes.launchNode(id);
    }
    waitForGateReason("has seen newer state");

    prepareWait().until(() -> CLUSTER.runCommand("coordinator", "restore").exitCode() == 0);
    waitForValue("reverted", "first");
  }

  @Test
  void dropIsAcknowledgedOnlyOnceTheBucketRecordsIt() throws Exception {
    CLUSTER.pushTable("recorded", Map.of("key", "42"));
    nodes.killNode(BLOB_SERVICE_ID);
    assertThatThrownBy(() -> client.dropTable("recorded")).hasMessageContaining("Repeat the drop");
    assertThat(client.getTableStatus("recorded").isDropped()).isTrue();

    nodes.restartNode(BLOB_SERVICE_ID);
    prepareWait().ignoreExceptions().untilAsserted(() -> client.dropTable("recorded"));
  }

  @Test
  void fullRestartDuringBlobOutageServesAndPublishesOnceTheBucketReturns() throws Exception {
    CLUSTER.pushTable("restarted", Map.of("key", "first"));
    nodes.killAllNodes();

    nodes.launchNode(COORDINATOR_ID);
    for (String id : SERVER_IDS) {
      nodes.launchNode(id);
    }
    waitForValue("restarted", "first");

    nodes.restartNode(BLOB_SERVICE_ID);
    CLUSTER.pushTable("restarted", Map.of("key", "second"));
    waitForValue("restarted", "second");
  }

  @Test
  void oldDiskThatStartedWithoutTheBucketIsDetectedWhenItReturns() throws Exception {
    CLUSTER.pushTable("unseen", Map.of("key", "first"));
    nodes.killAllNodes();
    nodes.launchNode(COORDINATOR_ID);
    for (String id : SERVER_IDS) {
      nodes.launchNode(id);
    }
    waitForValue("unseen", "first");

    // The record of a publish that neither the coordinator's disk nor a server has.
    nodes.pauseNode(COORDINATOR_ID);
    nodes.restartNode(BLOB_SERVICE_ID);
    try (BlobStore store = CLUSTER.openBlobStore()) {
      BuildRepository repository = new BuildRepository(store);
      BuildId buildId = repository.readPublishRecord("unseen", 1).orElseThrow().buildId();
      repository.createPublishRecord(
          new PublishRecord("unseen", 2, buildId, Instant.EPOCH, Map.of()));
    }
    nodes.resumeNode(COORDINATOR_ID);

    prepareWait()
        .untilAsserted(() ->
            assertThatThrownBy(client::getStatus)
                .hasMessageContaining("the bucket has version 2 of table 'unseen'"));
    restoreCoordinator();
    CLUSTER.pushTable("unseen", Map.of("key", "second"));
  }

  @Test
  void damagedPublishRecordIsNamedAndStopsNeitherRestartNorRestore() throws Exception {
    CLUSTER.pushTable("damaged", Map.of("key", "first"));
    CLUSTER.pushTable("intact", Map.of("key", "first"));
    String key = BucketLayout.getPublishRecordKey("damaged", 1);
    try (BlobStore store = CLUSTER.openBlobStore()) {
      store.put(key, new byte[] {'{'});
    }

    nodes.restartNode(COORDINATOR_ID);
    prepareWait()
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(client.getStatus().events())
                .anyMatch(event -> event.isWarning() && event.message().contains(key)));
    CLUSTER.pushTable("intact", Map.of("key", "second"));

    assertThat(restoreCoordinator()).contains(key);
    CLUSTER.pushTable("intact", Map.of("key", "third"));
    waitForValue("damaged", "first");
  }

  @Test
  void restoreNamesDamagedRecordsAndKeepsWhatTheyProtected() throws Exception {
    Path input = CLUSTER.writeCsv(Map.of("key", "42"));
    for (String table : List.of("flipped", "oversized", "dropped", "failed")) {
      CLUSTER.runInProcess("push --wait", table, input).assertSuccess();
      CLUSTER.runInProcess("freeze", table).assertSuccess();
    }
    CLUSTER.runInProcess("push failed", input).assertExitCode(1);
    CLUSTER.runInProcess("unfreeze failed").assertSuccess();
    CLUSTER.runInProcess("drop dropped --yes").assertSuccess();
    String flippedKey = BucketLayout.getSettingsKey("flipped");
    String oversizedKey = BucketLayout.getSettingsKey("oversized");
    String dropKey = BucketLayout.getDropKey("dropped");
    try (BlobStore store = CLUSTER.openBlobStore()) {
      prepareWait()
          .ignoreExceptions()
          .until(() ->
              readText(store, flippedKey).contains("is_frozen")
                  && readText(store, BucketLayout.getSettingsKey("failed"))
                      .contains("\"is_frozen\":false"));
      nodes.killNode(COORDINATOR_ID);
      store.put(
          flippedKey, readText(store, flippedKey).replace("frozen", "frozeo").getBytes(UTF_8));
      store.put(dropKey, readText(store, dropKey).replace("highest", "hhghest").getBytes(UTF_8));
      store.put(oversizedKey, new byte[BlobStore.MAX_RECORD_BYTES + 1]);
    }

    assertThat(restoreCoordinator())
        .contains(
            flippedKey + " is corrupt",
            dropKey + " is corrupt",
            oversizedKey + " exceeds the size limit");

    prepareWait().ignoreExceptions().until(() -> client.getTableStatus("flipped").isFrozen());
    assertThat(client.getTableStatus("oversized").isFrozen()).isTrue();
    assertThat(client.getTableStatus("dropped").isDropped()).isTrue();
    assertThat(CLUSTER.runInProcess("purge failed --yes").assertExitCode(1).stderr())
        .contains("is still served");
  }

  private static String readText(BlobStore store, String key) throws IOException {
    return new String(store.get(key).orElseThrow(), UTF_8);
  }

  @Test
  void startWithoutServersNeedsExplicitSetting() throws Exception {
    nodes.killNode(COORDINATOR_ID);
    for (String id : SERVER_IDS) {
      nodes.killNode(id);
    }
    nodes.restartNode(COORDINATOR_ID);
    waitForGateReason("disks may be old");

    nodes.restartNode(COORDINATOR_ID, "coordinator.start_without_witnesses=true");
    nodes.waitUntilReady(COORDINATOR_ID);
    assertThat(nodes.getLogFile(COORDINATOR_ID)).content().contains("start_without_witnesses");
  }

  private void waitForGateReason(String reason) {
    prepareWait()
        .untilAsserted(
            () -> assertThat(client.getCoordinators().getFirst().reason()).contains(reason));
  }

  private static void waitForValue(String table, String expected) {
    prepareWait()
        .untilAsserted(
            () -> assertThat(CLUSTER.runCommand("get", table, "key").stdout()).contains(expected));
  }

  /** Returns the output of the restore. */
  private String restoreCoordinator() throws Exception {
    nodes.killNode(COORDINATOR_ID);
    PathUtils.deleteDirectory(nodes.getDataDirectory(COORDINATOR_ID));
    nodes.launchNode(COORDINATOR_ID);
    waitForGateReason("has seen newer state");
    return CLUSTER.runCommand("coordinator", "restore").assertSuccess().stdout();
  }
}
