package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Checks the console in Chromium, and {@code status}, through faults of a real cluster under load.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> ZONE_B = List.of("server-b-0", "server-b-1");
  private static final List<String> ALL_SERVERS =
      List.of("server-a-0", "server-a-1", "server-b-0", "server-b-1");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          options -> options.zoneCount(2).coordinatorCount(3).swapDeadline(Duration.ofSeconds(25)));

  private static Browser browser;
  private static BackgroundLookups lookups;

  @BeforeAll
  static void startLoad() throws Exception {
    browser = new Browser();
    pushValue("1", "--wait").assertSuccess();
    lookups =
        new BackgroundLookups(
            CLUSTER.prepareClient("a").timeout(Duration.ofSeconds(2)).build(), "cookies");
  }

  @BeforeEach
  void openConsole() {
    browser.openPage("http://" + findCoordinator(CoordinatorRole.FOLLOWER).address());
    browser.waitForText("#summary", "4 of 4");
  }

  @AfterAll
  static void stopLoad() {
    if (lookups != null) {
      lookups.close();
    }
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  @Order(1)
  void rejectedPublishMarksTheTable() throws Exception {
    browser.waitForText("#tables", "50.0%");
    CLUSTER.runInProcess("push cookies", CLUSTER.writeCsv(Map.of())).assertExitCode(1);
    browser.waitForText("#tables", "publish rejected");
    browser.waitForText("#warnings", "Table cookies: build", "was rejected");
    assertThat(fetchLeaderMetric("flipstore_coordinator_last_swap_failed")).isEqualTo(1);
  }

  @Test
  @Order(2)
  void stalledBlobServiceIsNamedUntilTheRollback() throws Exception {
    String buildId = buildTable("cookies", Map.of(BackgroundLookups.PRESENT_KEY, "2"));
    // The servers are paused so that they cannot finish the download before the fault.
    pauseNodes(ALL_SERVERS);
    CLUSTER.runInProcess("publish cookies", buildId).assertSuccess();
    pauseNodes(List.of("blob-service"));
    resumeNodes(ALL_SERVERS);
    try {
      assertStall("(the blob store is unavailable)", "automatic rollback in");
      browser.waitForText("#tables", "swap failed", "v3 live (automatic rollback)");
      browser.waitForText(
          "#warnings", "The blob store is unavailable", "version 2 was rolled back");
      assertThat(CLUSTER.runInProcess("status").stdout())
          .contains("Warning: the blob store is unavailable");
    } finally {
      resumeNodes(List.of("blob-service"));
    }
    browser.waitForText(
        "#versions", buildId, "v2 rolled back", "not downloaded before its deadline");
    assertThat(browser.findElements("#plots .swap.error")).hasSize(3);
    browser.waitForText("#events", "The blob store is available again");
  }

  @Test
  @Order(3)
  void unreachableZoneStallsASwap() throws Exception {
    pauseNodes(ZONE_B);
    try {
      pushValue("4", "--json").assertSuccess();
      assertStall("zone b is unreachable", "forced flip in");
    } finally {
      resumeNodes(ZONE_B);
    }
    browser.waitForText("#tables", "v4 live");
    assertThat(browser.getText("#tables")).doesNotContain("swap failed");
  }

  @Test
  @Order(4)
  void pausedServerRaisesAWarningAndTheRateHoldsWhenItResumes() throws Exception {
    pauseNodes(List.of("server-a-0"));
    try {
      browser.waitForText("#warnings", "down in zone a: server-a-0");
    } finally {
      resumeNodes(List.of("server-a-0"));
    }
    for (int sample = 0; sample < 12; sample++) {
      Thread.sleep(500);
      assertThat(Integer.parseInt(browser.getText("#summary > :nth-child(3) dd")))
          .isGreaterThan(BackgroundLookups.LOOKUPS_PER_SECOND * 8 / 10);
    }
  }

  @Test
  @Order(5)
  void outageOfAllServersLeavesItsErrorsInThePlots() throws Exception {
    pauseNodes(ALL_SERVERS);
    try {
      browser.waitForText("#summary", "0 of 4");
      assertThat(browser.getText("#servers")).contains("0/2 live", "4 unavailable", "0 up to date");
    } finally {
      resumeNodes(ALL_SERVERS);
    }
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(browser.getText("#warnings"))
                .contains(
                    String.format(
                        Locale.ROOT,
                        "5 minutes: %,d, of table cookies from zone a",
                        lookups.getErrorCount())));
    waitForErrorsInPlot();
  }

  @Test
  @Order(6)
  void drainedServerIsNoReplica() {
    browser.waitForText("#tables", "a: 2×", "b: 2×");
    CLUSTER.runInProcess("drain server-b-1 --wait").assertSuccess();
    browser.waitForText("#tables", "a: 2×", "b: 1×");
    assertThat(CLUSTER.runInProcess("status").stdout()).contains("a:2 b:1");
    CLUSTER.runInProcess("undrain server-b-1").assertSuccess();
  }

  @Test
  @Order(7)
  void showsDatasetAndStagedBuildOnlyToTheirTokens() throws Exception {
    CLUSTER.runInProcess("dataset create identity segments").assertSuccess();
    String buildId = buildTable("segments", Map.of("k", "v"));
    CLUSTER.runInProcess("stage segments", buildId).assertSuccess();
    browser.waitForText("#tables", "dataset identity", "staged " + buildId);

    String token =
        CLUSTER
            .runCommand(
                "token",
                "create",
                "scoped",
                "--rights",
                "read",
                "--tables",
                "cookies",
                "--dir",
                CLUSTER.getLocalCluster().getDirectory())
            .assertSuccess()
            .stdout()
            .strip();
    browser.openPage(
        "http://"
            + findCoordinator(CoordinatorRole.FOLLOWER)
                .address()
                .replace("127.0.0.1", Browser.PAGE_HOST));
    browser.waitForText("#connection-error", "token is required");
    browser.findElements("#token").getFirst().sendKeys(token + "\n");
    browser.waitForText("#summary", "4 of 4");
    assertThat(browser.getText("main")).contains("cookies").doesNotContain("segments");

    browser.findElements("#sign-out").getFirst().click();
    browser.waitForText("#connection-error", "token is required");
    assertThat(
            browser
                .runScript("return document.body.textContent + JSON.stringify(sessionStorage)")
                .toString())
        .doesNotContain("cookies", token);
  }

  @Test
  @Order(8)
  void eventsAndPlotsSurviveTheLeadersCrash() throws Exception {
    CoordinatorStatus leader = findCoordinator(CoordinatorRole.LEADER);
    CoordinatorStatus follower = findCoordinator(CoordinatorRole.FOLLOWER);
    browser.openPage("http://" + leader.address());
    browser.waitForText("#coordinators", leader.id() + ": leader");
    CLUSTER.getLocalCluster().killNode(leader.id());
    browser.waitForText("#connection-error", "This coordinator does not answer");
    browser.waitForText("#coordinators", leader.id() + ": unknown");

    browser
        .findElements("#coordinators a[href='//" + follower.address() + "/']")
        .getFirst()
        .click();
    browser.waitForText("#events", "Finished the swap to version 1 of table cookies");
    browser.waitForText(
        "#events", findCoordinator(CoordinatorRole.LEADER).id() + " became the leader");
    waitForErrorsInPlot();

    CLUSTER.getLocalCluster().restartNode(leader.id());
    browser.openPage("http://" + leader.address());
    waitForErrorsInPlot();
  }

  @Test
  @Order(9)
  void phoneShowsBuildIdsAndServerDetails() {
    browser.emulatePhone();
    browser.waitForText("#versions", "v1");
    assertThat(browser.getText("#tables")).containsPattern("[0-9a-f]{16}");
    browser.runScript(
        "document.querySelector('[data-id=server-a-0]').scrollIntoView({block: 'end'})");
    browser.findElements("[data-id=server-a-0]").getFirst().click();
    browser.waitForText("#server-details", "server-a-0");

    assertThat(
            browser.runScript(
                "const box = document.querySelector('#server-details').getBoundingClientRect(); return box.top >= 0 && box.bottom <= innerHeight"))
        .isEqualTo(true);
    assertThat(browser.runScript("return document.documentElement.scrollWidth")).isEqualTo(390L);
  }

  @Test
  @Order(10)
  void leaseCountsDownWithoutALeader() throws Exception {
    String survivorId = findCoordinator(CoordinatorRole.FOLLOWER).id();
    for (LocalNode node : CLUSTER.getLocalCluster().getNodes(NodeRole.COORDINATOR)) {
      if (!node.id().equals(survivorId)) {
        CLUSTER.getLocalCluster().killNode(node.id());
      }
    }
    browser.waitForText("#connection-error", "No coordinator leader answered");
    assertThat(browser.getText("#summary"))
        .containsPattern("Shortest lease\\s+[0-9]+s")
        .doesNotContain("4 of 4");

    long errorCount = lookups.getErrorCount();
    browser.waitForText("#summary", "expired");
    await().atMost(TIMEOUT).until(() -> lookups.getErrorCount() > errorCount);
  }

  private static void assertStall(String... expectedTexts) {
    browser.waitForText("#swaps", expectedTexts);
    assertThat(browser.getText("#swaps")).contains("stalled").doesNotContain("estimated finish");
    assertThat(CLUSTER.runInProcess("status").stdout())
        .contains("stalled: ")
        .contains(expectedTexts)
        .doesNotContainPattern("about \\S+ left");
  }

  private static void waitForErrorsInPlot() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(browser.getText("#plots")).containsPattern("Failed lookups highest [1-9]"));
    assertThat(browser.findElements("#plots .line[data-zone=a]")).hasSize(3);
  }

  private static String buildTable(String table, Map<String, String> rows) throws IOException {
    return CLUSTER
        .runInProcess("build --json", table, CLUSTER.writeCsv(rows))
        .assertSuccess()
        .parseJson()
        .required("build_id")
        .asText();
  }

  private static CommandResult pushValue(String value, String option) throws IOException {
    return CLUSTER.runInProcess(
        "push cookies", CLUSTER.writeCsv(Map.of(BackgroundLookups.PRESENT_KEY, value)), option);
  }

  private static CoordinatorStatus findCoordinator(CoordinatorRole role) {
    CoordinatorClient client =
        CoordinatorClient.create(CLUSTER.getLocalCluster().loadConfiguration());
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                client.getCoordinators().stream()
                    .filter(status -> status.role() == role)
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  private static double fetchLeaderMetric(String name) throws IOException {
    return CLUSTER.fetchMetric(findCoordinator(CoordinatorRole.LEADER).id(), name);
  }

  private static void pauseNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      CLUSTER.getLocalCluster().pauseNode(id);
    }
  }

  private static void resumeNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      CLUSTER.getLocalCluster().resumeNode(id);
    }
  }
}
