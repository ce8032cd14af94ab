package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.PushMarkers;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void purgeIsRefusedAfterAPushHasFailedInItsBuild(@TempDir Path directory) throws Exception {
    CLUSTER.pushTable("unbuilt", Map.of("k", "old"));
    Path input = Files.writeString(directory.resolve("rows.csv"), "key,value\nk,a\nk,b\n");
    CLUSTER.runInProcess("push unbuilt --wait", input).assertExitCode(1);

    assertThat(CLUSTER.runInProcess("purge unbuilt --yes --wait").assertExitCode(1).stderr())
        .contains("is still served");
  }

  @Test
  @ExpectedToFail("A push that ends before its build leaves no record")
  void purgeFailsAfterAPushThatEndedBeforeItsBuild() throws Exception {
    Path input = CLUSTER.writeCsv(Map.of("k", "v"));
    CLUSTER.runInProcess("push unstarted --wait", input).assertSuccess();
    CLUSTER.runInProcess("push unstarted --no-such-option", input).assertExitCode(2);

    CLUSTER.runInProcess("purge unstarted --yes").assertExitCode(1);
  }

  @Test
  @ExpectedToFail("Until its marker expires, a killed push looks like a running one")
  void purgeWithoutWaitFailsDirectlyAfterAKilledPush() throws Exception {
    CLUSTER.runInProcess("push killed --wait", CLUSTER.writeCsv(Map.of("k", "v"))).assertSuccess();
    try (BlobStore store = CLUSTER.openBlobStore()) {
      // The start time is after that of any published build.
      new PushMarkers(store)
          .writeMarker(new PushMarkers.Marker("killed", new BuildId(1), 1L << 50));
    }

    CLUSTER.runInProcess("purge killed --yes").assertExitCode(1);
  }

  @Test
  void purgeFailsAfterAPushThatTheLeaderNeverLearnedOf() throws Exception {
    Path input = CLUSTER.writeCsv(Map.of("k", "v"));
    CLUSTER.runInProcess("push stopped --wait", input).assertSuccess();
    // This coordinator answers only the request before the build, so the push reports nothing.
    HttpServer coordinator =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    coordinator.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            exchange.sendResponseHeaders(
                path.equals(CoordinatorApi.FIND_PUBLISH_PATH) ? 204 : 500, -1);
          }
        });
    coordinator.start();
    try {
      String setting =
          "coordinators=[{id: mock, address: '127.0.0.1:%d'}]"
              .formatted(coordinator.getAddress().getPort());
      CLUSTER.runInProcess("push stopped --set", setting, input).assertExitCode(1);
    } finally {
      coordinator.stop(0);
    }

    CommandResult earlyPurge = CLUSTER.runInProcess("purge stopped --yes --json").assertSuccess();
    assertThat(earlyPurge.parseJson().get("unfinished_build_ids")).hasSize(1);

    FileTime expiredTime = FileTime.from(Instant.now().minus(Duration.ofMinutes(2)));
    try (Stream<Path> files =
        Files.walk(CLUSTER.getLocalCluster().getDataDirectory("blob-service"))) {
      for (Path file :
          files.filter(path -> path.toString().contains("/stopped/builds/")).toList()) {
        Files.setLastModifiedTime(file, expiredTime);
      }
    }
    assertThat(CLUSTER.runInProcess("purge stopped --yes --wait").assertExitCode(1).stderr())
        .contains("is still served", "--force");
    CLUSTER.runInProcess("purge stopped --yes --wait --force").assertSuccess();

    CLUSTER.runInProcess("push stopped --wait", input).assertSuccess();
    CLUSTER.runInProcess("purge stopped --yes --wait").assertSuccess();
    assertThat(listBuildObjects("stopped")).noneMatch(key -> key.contains("/pushes/"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeUsesTheOutcomeOfAPushThatItWaitedFor(boolean isRejected) throws Exception {
    String table = "awaited_" + isRejected;
    String push = "push " + table + " --wait";
    Path input = CLUSTER.writeCsv(Map.of("a", "1", "b", "2", "erased", "3"));
    String firstBuildId =
        CLUSTER.runInProcess(push + " --json", input).parseJson().get("build_id").asText();
    String servedBuildId =
        CLUSTER.runInProcess(push + " --json", input).parseJson().get("build_id").asText();
    PushMarkers.Marker marker =
        new PushMarkers.Marker(table, BuildId.createRandom(), System.currentTimeMillis());

    try (BlobStore store = CLUSTER.openBlobStore()) {
      new PushMarkers(store).writeMarker(marker);
      try (RunningCommand purge = CLUSTER.startCommand("purge", table, "--yes", "--wait")) {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> store.list(BucketLayout.getBuildsPrefix(table) + firstBuildId).isEmpty());
        CLUSTER
            .runInProcess(push, isRejected ? CLUSTER.writeCsv(Map.of("a", "1")) : input)
            .assertExitCode(isRejected ? 1 : 0);
        new PushMarkers(store).deleteMarker(marker);

        if (isRejected) {
          assertThat(purge.waitForResult().assertExitCode(1).stderr()).contains("is still served");
        } else {
          purge.waitForResult().assertSuccess();
          assertThat(listBuildObjects(table)).noneMatch(key -> key.contains(servedBuildId));
        }
      }
    }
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
  void previousDisksErasedKeepsAServerThatHasNoPreviousDisk() throws Exception {
    CoordinatorClient coordinator =
        CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
    String serverId = coordinator.getStatus().servers().getFirst().id();

    CLUSTER.runCommand("decommission", serverId, "--previous-disks-erased").assertSuccess();
    CLUSTER
        .runCommand("decommission", serverId, "--previous-disks-erased", "--disk-erased")
        .assertExitCode(2);

    assertThat(coordinator.getStatus().servers()).anyMatch(server -> server.id().equals(serverId));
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
        .contains(serverId, "--disk-erased", "forget-disk");

    CLUSTER.runCommand("decommission", serverId, "--disk-erased").assertSuccess();
    CLUSTER.runCommand("purge", "abandoned", "--yes", "--wait").assertSuccess();
  }

  @Test
  void purgeRefusesAfterRejectedPublishUntilForcedOrPublished() throws Exception {
    CLUSTER.pushTable("rejected", Map.of("a", "1", "b", "2", "erased", "3"));
    Path cleanInput = CLUSTER.writeCsv(Map.of("a", "1"));
    CLUSTER.runCommand("push", "rejected", cleanInput).assertExitCode(1);

    assertThat(CLUSTER.runInProcess("purge rejected --yes --wait").assertExitCode(1).stderr())
        .contains("is still served", "--force");

    CLUSTER.runInProcess("purge rejected --yes --wait --force").assertSuccess();
    CLUSTER.runInProcess("push rejected --force --wait", cleanInput).assertSuccess();
    CLUSTER.runInProcess("purge rejected --yes --wait").assertSuccess();
  }

  @Test
  void purgeDeletesBuildWhoseIdAnotherTableServes() throws Exception {
    String buildId = "00000000000000aa";
    Path input = CLUSTER.writeCsv(Map.of("k", "old"));
    CLUSTER.runInProcess("build duplicate --build-id", buildId, input).assertSuccess();
    CLUSTER.runInProcess("push served --wait --build-id", buildId, input).assertSuccess();
    CLUSTER.pushTable("duplicate", Map.of("k", "new"));

    CLUSTER.runInProcess("purge duplicate --yes --wait").assertSuccess();

    assertThat(listBuildObjects("duplicate")).isNotEmpty().noneMatch(key -> key.contains(buildId));
    assertThat(listBuildObjects("served")).anyMatch(key -> key.contains(buildId));
  }

  @Test
  void purgeDeletesOnlyThePatchesAgainstPurgedBuilds() throws Exception {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, 5_000).forEach(index -> rows.put("key" + index, "value" + index));
    CLUSTER.pushTable("patched", rows);
    rows.remove("key1");
    CLUSTER.pushTable("patched", rows);
    List<String> servedPatches = listPatches();
    CLUSTER.runInProcess("build patched", CLUSTER.writeCsv(rows)).assertSuccess();

    CLUSTER.runInProcess("purge patched --yes --wait").assertSuccess();

    assertThat(servedPatches).hasSize(4);
    assertThat(listPatches()).hasSize(4).doesNotContainAnyElementsOf(servedPatches);
    CLUSTER
        .runInProcess("verify patched", Path.of(servedPatches.getFirst()).getParent().getFileName())
        .assertSuccess();
  }

  private static List<String> listPatches() throws IOException {
    return listBuildObjects("patched").stream().filter(key -> key.endsWith(".patch")).toList();
  }

  private static List<String> listBuildObjects(String table) throws IOException {
    try (BlobStore store = CLUSTER.openBlobStore()) {
      return store.list(BucketLayout.getBuildsPrefix(table)).stream().map(BlobInfo::key).toList();
    }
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
