package io.flipstore.integration.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commands whose requests the network delays, repeats or leaves unanswered. */
class LateRequestTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.serversPerZone(1).groupsPerZone(1));

  /** The API client of a caller whose every request is recorded, to be delivered again later. */
  private final class RecordingProxy implements AutoCloseable {
    final List<String> targets = new CopyOnWriteArrayList<>();
    final CoordinatorClient client;
    private final HttpServer server;

    /** {@code forwarder} decides what happens to the request with a given path and query. */
    RecordingProxy(Duration retryTimeout, Forwarder forwarder) throws IOException {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            try (exchange) {
              String target = exchange.getRequestURI().toString();
              targets.add(target);
              HttpResponse<byte[]> response = forwarder.forwardRequest(target);
              if (response != null) {
                exchange.sendResponseHeaders(response.statusCode(), response.body().length);
                exchange.getResponseBody().write(response.body());
              }
            }
          });
      server.start();
      client =
          CoordinatorClient.create(
              configuration.withSetting(
                  "coordinators",
                  List.of(
                      new CoordinatorAddress(
                          "coordinator-0", "127.0.0.1:" + server.getAddress().getPort()))),
              retryTimeout);
    }

    void deliverAllRequests() {
      assertThat(targets).isNotEmpty();
      targets.forEach(LateRequestTest.this::postRequest);
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  private interface Forwarder {
    /** Returns null to close the connection without a response. */
    HttpResponse<byte[]> forwardRequest(String target);
  }

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  private final Configuration configuration = CLUSTER.getLocalCluster().loadConfiguration();
  private final CoordinatorClient client = CoordinatorClient.create(configuration, RETRY_TIMEOUT);

  @Test
  void copiesOfFinishedCommandsChangeNothing() throws Exception {
    CLUSTER.pushTable("repeated", Map.of("key", "first"));
    try (RecordingProxy proxy = new RecordingProxy(RETRY_TIMEOUT, this::postRequest)) {
      proxy.client.dropTable("repeated");
      proxy.client.purgeTable("repeated", false);
      proxy.client.setFrozen("repeated", false);
      CLUSTER.pushTable("repeated", Map.of("key", "second"));
      CLUSTER.pushTable("repeated", Map.of("key", "third"));
      client.setFrozen("repeated", true);
      proxy.deliverAllRequests();
    }
    TableStatus status = client.getTableStatus("repeated");
    assertThat(status.isFrozen()).isTrue();
    assertThat(status.activeVersions().values()).containsExactly(3L);
    assertThat(status.versions())
        .extracting(VersionStatus::isPurged)
        .containsExactly(true, false, false);
  }

  @Test
  void copyOfAFailedCommandChangesNothing() throws Exception {
    CLUSTER.pushTable("failed", Map.of("key", "first"));
    try (RecordingProxy proxy =
        new RecordingProxy(
            Duration.ZERO, target -> target.contains("ticket=") ? null : postRequest(target))) {
      assertThatThrownBy(() -> proxy.client.dropTable("failed"))
          .hasMessageContaining("No coordinator leader answered");
      proxy.deliverAllRequests();
    }
    assertThat(client.getTableStatus("failed").isDropped()).isFalse();
  }

  @Test
  void commandWhoseResponseIsLostTakesEffectOnceAcrossLeaders() throws Exception {
    CLUSTER.pushTable("unanswered", Map.of("key", "first"));
    try (RecordingProxy proxy =
        new RecordingProxy(
            Duration.ZERO,
            target -> {
              HttpResponse<byte[]> response = postRequest(target);
              return response.statusCode() == 200 ? null : response;
            })) {
      assertThatThrownBy(() -> proxy.client.setFrozen("unanswered", false))
          .isInstanceOf(AdminException.class);
      client.setFrozen("unanswered", true);
      CLUSTER.getLocalCluster().restartNode("coordinator-0");
      String target = proxy.targets.getFirst();
      CoordinatorCluster.prepareWait()
          .ignoreExceptions()
          .until(() -> {
            String ticket =
                Json.MAPPER.readTree(postRequest(target).body()).at("/details/ticket").asText();
            return postRequest(target + "&ticket=" + ticket).statusCode() == 200;
          });
    }
    assertThat(client.getTableStatus("unanswered").isFrozen()).isTrue();
  }

  @Test
  void dropFailsAndNamesAServerThatHasNotConfirmedIt() throws Exception {
    CLUSTER.pushTable("paused", Map.of("key", "first"));
    CLUSTER.getLocalCluster().pauseNode("server-a-0");
    try {
      assertThat(CLUSTER.runInProcess("drop paused --yes").assertExitCode(1).stderr())
          .contains("server-a-0");
    } finally {
      CLUSTER.getLocalCluster().resumeNode("server-a-0");
    }
    CoordinatorCluster.prepareWait()
        .untilAsserted(() -> CLUSTER.runInProcess("drop paused --yes").assertSuccess());
  }

  private HttpResponse<byte[]> postRequest(String target) {
    String address = configuration.getCoordinators().getFirst().address();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(URI.create("http://" + address + target))
              .header("Authorization", "Bearer " + configuration.readToken().orElseThrow())
              .POST(HttpRequest.BodyPublishers.ofString("{}"))
              .build(),
          HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
