package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.SuppressionRequest;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.NodeRole;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code suppress} and {@code unsuppress} against a cluster of real processes. */
class SuppressionTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String BLOB_SERVICE = "blob-service";
  private static final List<String> KEYS = List.of("alice", "bob", "carol");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          options -> options.addOverrides("swap.settle_time=300ms", "swap.drain_time=100ms"));

  @TempDir Path directory;

  @Test
  void keyStaysAbsentUntilItIsUnsuppressed() throws Exception {
    pushTable("people", "1");
    String buildId = pushTable("people", "2");
    String staleBuildId = buildTable("people", "3");
    assertThat(readPresentKeys("people")).isEqualTo(KEYS); // This fills the record caches.

    prepareWait().untilAsserted(() -> assertThat(readHotKeys("people")).contains("alice"));

    assertThat(runCommand("suppress people alice --wait")).contains("1 key is suppressed");
    assertThat(runCommand("top --by key")).doesNotContain("alice");
    assertThat(readPresentKeys("people")).containsExactly("bob", "carol");
    assertThat(runCommand("versions people"))
        .contains("suppression", "Suppressed keys in table people: 1");
    assertThat(runCommand("get people alice bob --build", buildId))
        .contains("alice\t(absent)", "bob\tb2");
    assertThat(runCommand("diff people", staleBuildId)).contains("bob").doesNotContain("alice");
    Path export = directory.resolve("people.csv");
    assertThat(runCommand("export people --output", export)).contains("records: 2");
    assertThat(export).content().contains("bob").doesNotContain("alice");

    runCommand("publish people --if-version=2 --wait", staleBuildId);
    assertThat(readPresentKeys("people")).containsExactly("bob", "carol");
    runCommand("rollback people --wait");
    assertThat(readPresentKeys("people")).containsExactly("bob", "carol");
    runCommand("unsuppress people alice --wait");
    assertThat(readPresentKeys("people")).isEqualTo(KEYS);

    assertThat(CLUSTER.getLocalCluster().getDataDirectory(COORDINATOR).resolve("audit.log"))
        .content()
        .containsPattern("\"suppress\",\"target\":\"people\",\"request\":\\{\"key_count\":1}")
        .doesNotContain("alice", "YWxpY2U");
  }

  @Test
  void uploadedListSurvivesADropAndARestore() throws Exception {
    String buildId = pushTable("devices", "1");
    Path keysFile = directory.resolve("keys.txt");
    Files.write(
        keysFile,
        Stream.concat(
                IntStream.range(0, 20_000).mapToObj(index -> "key-" + index), Stream.of("bob"))
            .toList());
    assertThat(
            CLUSTER
                .runInProcess("suppress devices --set client.timeout=30s --keys-file", keysFile)
                .assertSuccess()
                .stderr())
        .contains("1000 of 1000 sampled keys are absent");
    runCommand("drop devices --yes");
    restoreCoordinatorAfterLossOfList("devices");

    runCommand("publish devices --wait", buildId);
    assertThat(readPresentKeys("devices")).containsExactly("alice", "carol");

    // A new build lacks the row, so it does not return.
    runCommand("push devices --expect-rows=3 --wait", writeRows("2"));
    runCommand("unsuppress devices --wait --keys-file", keysFile);
    assertThat(readPresentKeys("devices")).containsExactly("alice", "carol");
  }

  @Test
  @ExpectedToFail("The rows that the builder has left out count as lost")
  void rebuildWithoutTheSuppressedRowsPassesThePublishChecks() throws Exception {
    pushTable("leads", "1");
    runCommand("suppress leads alice bob --wait");

    runCommand("push leads", writeRows("2"));
  }

  @Test
  void refusesInvalidRequests() throws Exception {
    pushTable("orders", "1");
    assertThat(CLUSTER.runInProcess("suppress order alice").assertExitCode(1).stderr())
        .contains("Unknown table");
    assertThat(CLUSTER.runInProcess("suppress orders", "").assertExitCode(2).stderr())
        .contains("0 bytes");
    Path keysFile = Files.writeString(directory.resolve("keys.csv"), "key\nnobody\n");
    assertThat(
            CLUSTER
                .runInProcess("suppress orders --keys-file", keysFile)
                .assertExitCode(1)
                .stderr())
        .contains("--header");
    assertThat(runCommand("unsuppress orders --header --keys-file", keysFile)).contains("1 key is");
    LocalCluster nodes = CLUSTER.getLocalCluster();
    assertThatThrownBy(() ->
            postRequest(
                new ServiceClient(nodes.loadConfiguration()),
                "orders/suppress",
                Map.of("key", "alice")))
        .hasMessageContaining("1 to 10000 elements in keys");

    String token =
        CLUSTER
            .runCommand(
                "token", "create", "job", "--rights=read,publish", "--dir", nodes.getDirectory())
            .assertSuccess()
            .stdout();
    Path tokenFile = Files.writeString(directory.resolve("job.token"), token);
    ServiceClient publisher =
        new ServiceClient(nodes.loadConfiguration().withSetting("token_file", tokenFile));
    prepareWait()
        .untilAsserted(() ->
            assertThatThrownBy(
                    () -> postRequest(publisher, "orders/suppress", Map.of("keys", KEYS)))
                .hasMessageContaining("does not have the admin right"));
    assertThat(readPresentKeys("orders")).isEqualTo(KEYS);
  }

  @Test
  void slowBucketOnlyDelaysTheWait() throws Exception {
    pushTable("visits", "1");
    LocalCluster nodes = CLUSTER.getLocalCluster();
    CoordinatorClient client = CoordinatorClient.create(nodes.loadConfiguration());
    // A paused server keeps the response from confirming that the list is in effect.
    String serverId = nodes.getNodes(NodeRole.SERVER).getFirst().id();
    nodes.pauseNode(serverId);
    try {
      client.changeSuppressionList(
          "visits", SuppressionRequest.fromKeys(List.of("alice".getBytes(UTF_8))), false);
    } finally {
      nodes.resumeNode(serverId);
    }
    prepareWait().until(() -> client.getTableStatus("visits").suppression().waitReason() == null);
    prepareWait().untilAsserted(() -> assertThat(readHotKeys("visits")).contains("visits"));

    nodes.pauseNode(BLOB_SERVICE);
    try {
      // The table's record changes, and the bucket does not store it.
      ServiceClient admin = new ServiceClient(nodes.loadConfiguration());
      assertThatThrownBy(() -> postRequest(admin, "visits/freeze", Map.of()))
          .isInstanceOfSatisfying(
              HttpException.class,
              error -> assertThat(error.getDetails()).containsKey(CoordinatorApi.IS_LEADER_DETAIL));
      prepareWait()
          .untilAsserted(() ->
              assertThat(client.getSuppressionStatus("visits", 1).waitReason())
                  .contains("the bucket has not recorded"));
      assertThat(client.getSuppressionStatus("visits", 0).waitReason()).isNull();
      // Servers report a key until the list is in effect, so its status erases the table's keys.
      assertThat(runCommand("top --by key")).doesNotContain("visits");
    } finally {
      nodes.resumeNode(BLOB_SERVICE);
    }
    prepareWait().until(() -> client.getSuppressionStatus("visits", 1).waitReason() == null);
  }

  private static void postRequest(ServiceClient client, String path, Object body)
      throws IOException {
    String address = CLUSTER.getLocalCluster().getNode(COORDINATOR).getHttpAddress();
    client.sendRequest("POST", address, "/v1/tables/" + path, body, Duration.ofSeconds(30));
  }

  private static void restoreCoordinatorAfterLossOfList(String table) throws Exception {
    LocalCluster nodes = CLUSTER.getLocalCluster();
    nodes.killNode(COORDINATOR);
    PathUtils.deleteDirectory(nodes.getDataDirectory(COORDINATOR));
    nodes.launchNode(COORDINATOR);
    try (BlobStore bucket = CLUSTER.openBlobStore()) {
      BlobInfo file = bucket.list("tables/" + table + "/versions/suppression/files/").getFirst();
      byte[] content = bucket.get(file.key()).orElseThrow();
      bucket.delete(file.key());
      prepareWait()
          .untilAsserted(() ->
              assertThat(CLUSTER.runInProcess("coordinator restore").stderr())
                  .contains("suppression list of table " + table + " is missing"));
      bucket.put(file.key(), content);
    }
    runCommand("coordinator restore");
    prepareWait().untilAsserted(() -> runCommand("status")); // The election follows the restore.
  }

  private static String pushTable(String table, String suffix) throws IOException {
    String buildId = buildTable(table, suffix);
    runCommand("publish " + table + " --wait", buildId);
    return buildId;
  }

  private static String buildTable(String table, String suffix) throws IOException {
    return CLUSTER
        .runInProcess("build --json " + table, writeRows(suffix))
        .assertSuccess()
        .parseJson()
        .required("build_id")
        .asText();
  }

  private static Path writeRows(String suffix) throws IOException {
    return CLUSTER.writeCsv(
        Map.of("alice", "a" + suffix, "bob", "b" + suffix, "carol", "c" + suffix));
  }

  /** Looks all keys up often enough to be sampled, and returns the output of {@code top}. */
  private static String readHotKeys(String table) {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      for (int round = 0; round < 20; round++) {
        KEYS.forEach(key -> client.get(table, key));
      }
    }
    return runCommand("top --by key");
  }

  private static List<String> readPresentKeys(String table) {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      return KEYS.stream().filter(key -> client.get(table, key).isPresent()).toList();
    }
  }

  /** Asserts that the command succeeds, and returns its standard output. */
  private static String runCommand(String command, Object... extraArguments) {
    return CLUSTER.runInProcess(command, extraArguments).assertSuccess().stdout();
  }
}
