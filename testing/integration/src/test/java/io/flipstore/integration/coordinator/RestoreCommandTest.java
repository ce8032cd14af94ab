package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Checks on real processes that the changes which commands acknowledge reach a restore. */
class RestoreCommandTest {
  private static final String COORDINATOR_ID = "coordinator-0";
  private static final String BLOB_SERVICE_ID = "blob-service";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  private final LocalCluster nodes = CLUSTER.getLocalCluster();
  private final CoordinatorClient client =
      CoordinatorClient.create(nodes.loadConfiguration(), Duration.ZERO);

  @Test
  void oldDiskIsDetectedAndTheRestoreKeepsEveryChange(@TempDir Path oldDisk) throws Exception {
    Path firstInput = CLUSTER.writeCsv(Map.of("key", "first"));
    CLUSTER.runInProcess("push scores --wait --idempotency-key run-1", firstInput).assertSuccess();
    assertThat(client.getVersionStatus("scores", 1).buildId().hasKeyFingerprint("run-1")).isTrue();
    CLUSTER.pushTable("scores", Map.of("key", "second"));
    Path disk = nodes.getDataDirectory(COORDINATOR_ID);
    nodes.pauseNode(COORDINATOR_ID);
    FileUtils.copyDirectory(disk.toFile(), oldDisk.toFile());
    nodes.resumeNode(COORDINATOR_ID);
    CLUSTER.runInProcess("purge scores --yes").assertSuccess();
    postCommand("/v1/tables/scores/unfreeze");
    postCommand("/v1/servers/server-a-1/undrain");
    CLUSTER.runInProcess("drain server-a-1 --wait").assertSuccess();
    CLUSTER.runInProcess("freeze scores").assertSuccess();

    nodes.killNode(COORDINATOR_ID);
    PathUtils.deleteDirectory(disk);
    FileUtils.copyDirectory(oldDisk.toFile(), disk.toFile());
    // No bootstrap address is needed: the bucket lists the servers.
    nodes.launchNode(COORDINATOR_ID, "bootstrap=[]");
    prepareWait()
        .untilAsserted(() ->
            assertThat(client.getCoordinators().getFirst().reason()).contains("seen newer state"));
    nodes.killNode(COORDINATOR_ID);
    PathUtils.deleteDirectory(disk);
    CLUSTER
        .runInProcess("override-leases --duration 1h --reason test --set bootstrap=[]")
        .assertSuccess();
    nodes.launchNode(COORDINATOR_ID, "bootstrap=[]");
    prepareWait().until(() -> CLUSTER.runInProcess("coordinator restore").exitCode() == 0);

    prepareWait()
        .ignoreExceptions()
        .until(() -> client.getServerStatus("server-a-1").health() == ServerHealth.DRAINED);
    postCommand("/v1/tables/scores/unfreeze");
    postCommand("/v1/servers/server-a-1/undrain");
    assertThat(client.getServerStatus("server-a-1").health()).isEqualTo(ServerHealth.DRAINED);
    assertThat(client.getTableStatus("scores").isFrozen()).isTrue();
    assertThat(CLUSTER.runInProcess("rollback scores --to 1").assertExitCode(1).stderr())
        .contains("was purged");
    CLUSTER.runInProcess("unfreeze scores").assertSuccess();
    CLUSTER.runInProcess("push scores --wait --idempotency-key run-1", firstInput).assertSuccess();
    CLUSTER.runInProcess("wait scores").assertSuccess();
    assertThat(CLUSTER.runInProcess("get scores key").stdout()).contains("second");

    CLUSTER.pushTable("other", Map.of("key", "other"));
    String buildId =
        Json.MAPPER
            .readTree(
                CLUSTER.runInProcess("build other --json", firstInput).assertSuccess().stdout())
            .get("build_id")
            .asText();
    CLUSTER.runInProcess("stage other", buildId).assertSuccess();
    assertThat(readSnapshots("other")).contains(buildId);
    String liveBuildId = client.getVersionStatus("other", 1).buildId().toString();
    CLUSTER.runInProcess("publish other --idempotency-key alias-key", liveBuildId).assertSuccess();
    assertThat(readSnapshots("other")).contains("alias-key");
    nodes.killNode(BLOB_SERVICE_ID);
    CLUSTER.runInProcess("policy other --retained-build-count 4").assertExitCode(1);
    CLUSTER.runInProcess("publish other --idempotency-key alias-key", liveBuildId).assertSuccess();
    // A request would fail on the unrecorded policy.
    CLUSTER.runInProcess("unstage other", liveBuildId).assertSuccess();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(CLUSTER.runInProcess("unstage other").assertExitCode(1).stderr())
          .contains("no longer has that build staged, but");
    }
    CLUSTER.runInProcess("publish other --timeout 2s", buildId).assertExitCode(1);
    assertThat(CLUSTER.runInProcess("purge other --yes").assertExitCode(1).stderr())
        .contains("is still served");
    assertThat(CLUSTER.runInProcess("freeze").assertExitCode(1).stderr())
        .contains("Table 'other' is frozen, but", "Table 'scores' is frozen, but")
        .doesNotContain("No coordinator leader answered");
    assertThat(client.getStatus().tables()).hasSize(2).allMatch(table -> table.isFrozen());
  }

  /** Sends a command until it succeeds, with a request id that depends only on {@code path}. */
  private void postCommand(String path) {
    Configuration configuration = nodes.loadConfiguration();
    String address = configuration.getCoordinators().getFirst().address();
    String target = path + "?request_id=" + path.hashCode();
    ServiceClient http = new ServiceClient(configuration);
    Duration timeout = Duration.ofSeconds(10);
    prepareWait()
        .ignoreExceptions()
        .untilAsserted(() -> {
          HttpException response =
              catchThrowableOfType(
                  HttpException.class,
                  () -> http.sendRequest("POST", address, target, Map.of(), timeout));
          String ticket = response.getDetails().get("ticket");
          http.sendRequest("POST", address, target + "&ticket=" + ticket, Map.of(), timeout);
        });
  }

  /** Returns the snapshots of {@code table} that the bucket has when the call starts. */
  private String readSnapshots(String table) throws IOException {
    StringBuilder text = new StringBuilder();
    try (BlobStore store = CLUSTER.openBlobStore()) {
      for (BlobInfo object : store.list(BucketLayout.getSnapshotsPrefix(table))) {
        store.get(object.key()).ifPresent(bytes -> text.append(new String(bytes, UTF_8)));
      }
    }
    return text.toString();
  }
}
