package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertRulesTest {
  private static final Path RULES_FILE =
      TestPaths.PROJECT_DIRECTORY.resolve("deploy/prometheus/alerts.yaml");

  private static final Path DASHBOARD_FILE =
      TestPaths.PROJECT_DIRECTORY.resolve("deploy/grafana/flipstore.json");

  @Test
  void dashboardQueriesAreValid(@TempDir Path directory) throws Exception {
    List<Map<String, String>> rules =
        Json.MAPPER.readTree(DASHBOARD_FILE.toFile()).findValuesAsText("expr").stream()
            .map(
                query -> Map.of("record", "query", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Path file =
        Files.write(
            directory.resolve("rules.yaml"),
            Json.toBytes(Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules)))));
    assertThat(rules).isNotEmpty();
    Commands.runProgram(TestPaths.requireProgram("promtool"), "check", "rules", "--lint=none", file)
        .assertSuccess();
  }

  @Test
  void rulesPassPromtoolTests() throws Exception {
    Commands.runProgram(
            TestPaths.requireProgram("promtool"),
            "test",
            "rules",
            RULES_FILE.resolveSibling("alerts-test.yaml"))
        .assertSuccess();
  }

  @Test
  void everyAlertHasRunbookEntry() throws IOException {
    String runbook =
        Files.readString(TestPaths.PROJECT_DIRECTORY.resolve("docs/reference/runbook.md"));

    assertThat(findMatches("(?<=alert: )\\w+", Files.readString(RULES_FILE)))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(findMatches("(?<=### )Flipstore\\w+", runbook));
  }

  @Test
  void rulesAndDashboardUseOnlyExportedMetrics() throws Exception {
    List<String> usedMetrics =
        findMatches(
            "flipstore_\\w+", Files.readString(RULES_FILE) + Files.readString(DASHBOARD_FILE));
    try (TestCluster cluster =
        TestCluster.start("alerts", options -> options.tlsEnabled(true).gatewaysEnabled(true))) {
      cluster.pushTable("t", Map.of("k", "1"));
      cluster.runInProcess("get t k").assertSuccess();
      Set<String> exportedMetrics = new HashSet<>();
      for (LocalNode node : cluster.getLocalCluster().getNodes()) {
        exportedMetrics.addAll(fetchMetricNames(cluster, node.id()));
      }

      // The deadline slack is exported only while a swap is pending.
      for (String server : List.of("server-a-0", "server-a-1")) {
        cluster.getLocalCluster().restartNode(server, "blob_store.secret_key=wrong");
      }
      cluster.runCommand("push", "t", cluster.writeCsv(Map.of("k", "2"))).assertSuccess();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> {
            exportedMetrics.addAll(fetchMetricNames(cluster, "coordinator-0"));
            assertThat(exportedMetrics).containsAll(usedMetrics);
          });
    }
  }

  private static List<String> fetchMetricNames(TestCluster cluster, String nodeId)
      throws IOException {
    return findMatches("(?m)^flipstore_\\w+", cluster.fetchMetrics(nodeId));
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(MatchResult::group).toList();
  }
}
