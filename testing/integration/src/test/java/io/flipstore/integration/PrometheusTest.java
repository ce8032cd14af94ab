package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.PortReservation;
import io.flipstore.runtime.http.ServiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs Prometheus with the shipped configuration against a cluster with TLS. */
class PrometheusTest {
  /** "firing" also waits out the rules' {@code for} durations, which takes minutes. */
  private static final String ALERT_STATE =
      System.getProperty("flipstore.test.alert.state", "pending|firing");

  private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(50);

  @TempDir Path directory;

  @Test
  void slowLookupsAndAKilledProcessRaiseAlerts() throws Exception {
    Path program = TestPaths.requireProgram("prometheus");
    try (TestCluster cluster =
            TestCluster.start("prometheus", options -> options.tlsEnabled(true));
        PortReservation port = PortReservation.reservePorts(1)) {
      long nextVersion = cluster.pushTable("t", Map.of("k", "v")) + 1;
      cluster.getLocalCluster().killNode("server-a-1");
      String address = "127.0.0.1:" + port.getFirstPort();
      try (var _ =
              new RunningCommand(
                  new ProcessBuilder(
                      program.toString(),
                      "--config.file=" + writeConfiguration(cluster),
                      "--storage.tsdb.path=" + directory.resolve("data"),
                      "--web.listen-address=" + address));
          FlipstoreClient client = cluster.prepareClient("a").build();
          ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        // A lookup of the next version waits until its timeout. A higher version would fail at
        // once,
        // as a token of another cluster.
        long startNanos = System.nanoTime();
        assertThatThrownBy(() -> client.get("t", new byte[1], nextVersion, LOOKUP_TIMEOUT))
            .isInstanceOf(FlipstoreException.class);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(LOOKUP_TIMEOUT.dividedBy(2));
        var _ =
            timer.scheduleAtFixedRate(
                () -> {
                  var _ = client.getAsync("t", new byte[1], nextVersion, LOOKUP_TIMEOUT);
                },
                0,
                20,
                TimeUnit.MILLISECONDS);

        await()
            .atMost(Duration.ofMinutes(5))
            .pollInterval(Duration.ofSeconds(1))
            .ignoreExceptions()
            .untilAsserted(() ->
                assertThat(fetchAlertNames(address))
                    .contains(
                        "FlipstoreClientP90High",
                        "FlipstoreClientP99High",
                        "FlipstoreClientErrors",
                        "FlipstoreProcessDown")
                    .doesNotContain("FlipstoreNoLeader"));
      }
    }
  }

  private Path writeConfiguration(TestCluster cluster) throws Exception {
    LocalCluster nodes = cluster.getLocalCluster();
    Path source = TestPaths.PROJECT_DIRECTORY.resolve("deploy/prometheus");
    Files.copy(source.resolve("alerts.yaml"), directory.resolve("alerts.yaml"));
    Files.copy(
        nodes.loadConfiguration().findTls().orElseThrow().caFile(), directory.resolve("ca.pem"));
    Files.writeString(
        directory.resolve("prometheus.token"),
        cluster
            .runCommand(
                "token",
                "create",
                "prometheus",
                "--rights=read",
                "--tables=none",
                "--dir",
                nodes.getDirectory())
            .assertSuccess()
            .stdout());
    List<String> targets = nodes.getNodes().stream().map(LocalNode::getHttpAddress).toList();
    return Files.writeString(
        directory.resolve("prometheus.yaml"),
        Files.readString(source.resolve("prometheus.yaml"))
            .replaceFirst("targets: .*", "targets: " + targets));
  }

  private static List<String> fetchAlertNames(String address) throws Exception {
    return new ServiceClient(Configuration.createEmpty())
        .getJson(address, "/api/v1/alerts", JsonNode.class, Duration.ofSeconds(30))
        .at("/data/alerts")
        .valueStream()
        .filter(alert -> alert.path("state").asText().matches(ALERT_STATE))
        .map(alert -> alert.at("/labels/alertname").asText())
        .toList();
  }
}
