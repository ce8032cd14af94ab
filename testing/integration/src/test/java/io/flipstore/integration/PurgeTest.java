package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.BuildId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks that {@code purge --wait} succeeds only when nothing of the old builds is left. */
class PurgeTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.serversPerZone(1).groupsPerZone(1));

  @Test
  void purgeDuringSwapCoversTheBuildThatIsReplaced() throws Exception {
    String oldBuildId =
        CLUSTER
            .runCommand("push", "swapped", CLUSTER.writeCsv(Map.of("k", "old")), "--wait", "--json")
            .assertSuccess()
            .parseJson()
            .get("build_id")
            .asText();
    String newBuildId = buildTable("swapped", "new");
    CoordinatorClient coordinator =
        CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
    CLUSTER.getLocalCluster().pauseNode("server-a-0");
    new SwapWaiter(coordinator, Duration.ofMinutes(1), _ -> {})
        .publish(PublishRequest.create("swapped", BuildId.parse(newBuildId)));

    try (RunningCommand purge = CLUSTER.startCommand("purge", "swapped", "--yes", "--wait");
        BlobStore store = CLUSTER.openBlobStore()) {
      CommandResult timedOut =
          CLUSTER.runCommand("purge", "swapped", "--yes", "--wait", "--timeout", "1s", "--json");
      CLUSTER.getLocalCluster().resumeNode("server-a-0");
      assertThat(timedOut.assertExitCode(1).parseJson().get("served_build_ids").toString())
          .contains(oldBuildId);

      purge.waitForResult().assertSuccess();
      assertThat(store.list(BucketLayout.getBuildsPrefix("swapped") + oldBuildId)).isEmpty();
    }
    CLUSTER.runCommand("rollback", "swapped").assertExitCode(1);
    assertThat(
            CLUSTER
                .runCommand(
                    "push", "other", CLUSTER.writeCsv(Map.of("k", "v")), "--build-id", oldBuildId)
                .assertExitCode(1)
                .stderr())
        .contains("already used");
  }

  @Test
  void purgeRemovesStagedBuildThatIsOlderThanTheServedOne() throws Exception {
    String stagedBuildId = buildTable("staged", "old");
    CLUSTER.runCommand("stage", "staged", stagedBuildId, "--wait").assertSuccess();
    CLUSTER.pushTable("staged", Map.of("k", "new"));

    CLUSTER.runCommand("purge", "staged", "--yes", "--wait").assertSuccess();

    try (Stream<Path> files =
            Files.walk(
                CLUSTER.getLocalCluster().getDataDirectory("server-a-0").resolve("tables/staged"));
        BlobStore store = CLUSTER.openBlobStore()) {
      assertThat(files.filter(Files::isRegularFile))
          .isNotEmpty()
          .noneMatch(file -> file.toString().contains(stagedBuildId));
      assertThat(store.list(BucketLayout.getBuildsPrefix("staged") + stagedBuildId)).isEmpty();
    }
  }

  @Test
  void purgeKeepsUnpublishedBuildBetweenTheServedAndTheStagedOne() throws Exception {
    CLUSTER.pushTable("queued", Map.of("k", "served"));
    String unpublishedBuildId = buildTable("queued", "unpublished");
    CLUSTER.runCommand("stage", "queued", buildTable("queued", "staged")).assertSuccess();

    CommandResult purge = CLUSTER.runCommand("purge", "queued", "--yes", "--wait", "--json");

    assertThat(purge.assertSuccess().parseJson().get("kept_build_ids").toString())
        .contains(unpublishedBuildId);
  }

  @Test
  void purgeDeletesBuildsOfTableThatWasNeverPublished() throws Exception {
    buildTable("unpublished", "old");

    CLUSTER.runCommand("purge", "unpublished", "--yes", "--wait").assertSuccess();

    try (BlobStore store = CLUSTER.openBlobStore()) {
      assertThat(store.list(BucketLayout.getBuildsPrefix("unpublished"))).isEmpty();
    }
    assertThat(CLUSTER.runCommand("purge", "misspelled", "--yes").assertExitCode(1).stderr())
        .contains("Unknown table");
  }

  @Test
  void purgeFailsUntilTheDiskOfDecommissionedServerIsErased() throws Exception {
    CoordinatorClient coordinator =
        CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
    String serverId = CLUSTER.getLocalCluster().addServer("a").id();
    CLUSTER.pushTable("abandoned", Map.of("k", "old"));
    CLUSTER.pushTable("abandoned", Map.of("k", "new"));
    CLUSTER.getLocalCluster().killNode(serverId);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(AdminException.class)
        .untilAsserted(() -> coordinator.decommissionServer(serverId));

    assertThat(
            CLUSTER.runCommand("purge", "abandoned", "--yes", "--wait").assertExitCode(1).stderr())
        .contains(serverId, "--disk-erased");

    CLUSTER.runCommand("decommission", serverId, "--disk-erased").assertSuccess();
    CLUSTER.runCommand("purge", "abandoned", "--yes", "--wait").assertSuccess();
  }

  private static String buildTable(String table, String value) throws Exception {
    return CLUSTER
        .runCommand("build", table, CLUSTER.writeCsv(Map.of("k", value)), "--json")
        .assertSuccess()
        .parseJson()
        .get("build_id")
        .asText();
  }
}
