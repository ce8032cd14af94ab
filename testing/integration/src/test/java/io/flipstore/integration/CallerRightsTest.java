package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import io.flipstore.runtime.http.ServiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a token with the admin right for two names cannot do to other names. */
class CallerRightsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  private static LocalNode coordinator;
  private static Path tokenFile;
  private static ServiceClient client;

  @BeforeAll
  static void createToken() throws Exception {
    LocalCluster nodes = CLUSTER.getLocalCluster();
    String token =
        CLUSTER
            .runCommand(
                "token",
                "create",
                "team",
                "--rights=admin",
                "--tables=mine,group",
                "--dir",
                nodes.getDirectory())
            .assertSuccess()
            .stdout();
    tokenFile = Files.writeString(nodes.getDirectory().resolve("team.token"), token);
    client = new ServiceClient(nodes.loadConfiguration().withSetting("token_file", tokenFile));
    coordinator = nodes.getNodes(NodeRole.COORDINATOR).getFirst();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            client.sendRequest(
                "GET",
                coordinator.getHttpAddress(),
                CoordinatorApi.COORDINATOR_PATH,
                null,
                TIMEOUT));
  }

  @Test
  void newDatasetNeedsTheRightOnItsName() throws Exception {
    String tokenOption = "--set=token_file=" + tokenFile;

    assertThat(
            CLUSTER
                .runInProcess("dataset create orders mine", tokenOption)
                .assertExitCode(1)
                .stderr())
        .contains("does not have the admin right for table 'orders'");
    CLUSTER.runInProcess("dataset create group mine", tokenOption).assertSuccess();
  }

  @Test
  void rightIsCheckedBeforeTheBodyIsParsed() {
    for (String action : new String[] {"policy", "purge", "unstage"}) {
      String path = CoordinatorApi.TABLES_PATH + "other/" + action;
      assertThatThrownBy(() ->
              client.sendRequest("POST", coordinator.getHttpAddress(), path, "no object", TIMEOUT))
          .hasMessageContaining("does not have the");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(
                      CLUSTER
                          .getLocalCluster()
                          .getDataDirectory(coordinator.id())
                          .resolve("audit.log"))
                  .content(UTF_8)
                  .containsPattern("team.*" + action + ".*other"));
    }
  }
}
