package io.flipstore.coordinator.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.coordinator.latency.LatencyStore;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConsoleRoutesTest {
  @Test
  void tokenOfOneTableSeesOnlyThatTable() throws IOException {
    ClusterStatus status =
        new ClusterStatus(
            "test",
            1,
            false,
            List.of(),
            List.of(createTable("visible"), createTable("hidden")),
            List.of(),
            List.of(),
            List.of(new ClusterEvent(1, 0, false, false, "Dropped table hidden")),
            null,
            0);
    LookupHistogram histogram = new LookupHistogram();
    histogram.recordCall(1, 1, 0, 0);
    LatencyStore latency = new LatencyStore(System::currentTimeMillis);
    latency.addReport(
        new LookupReport("a", Map.of("visible", histogram, "hidden", histogram)),
        latency.getEpochMillis());
    TokenSet tokens =
        TokenSet.EMPTY.withToken("reader", "secret", List.of(Right.READ), List.of("visible"));
    try (HttpService service =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new TokenStore(tokens))) {
      new ConsoleRoutes(
              () -> status,
              List::of,
              ConsoleRoutesTest::createTable,
              by -> new TopReport(by, 60, 0, 0, List.of()),
              latency,
              /* isTokenAlwaysRequired= */ true)
          .addTo(service);
      service.start();

      for (String path : List.of("status", "latency", "tables/visible", "tables/visible/latency")) {
        assertThat(fetchDocument(service, path)).contains("visible").doesNotContain("hidden");
      }
      for (String path : List.of("tables/hidden", "tables/hidden/latency")) {
        assertThatThrownBy(() -> fetchDocument(service, path))
            .hasMessageContaining("does not have the read right");
      }
    }
  }

  private static String fetchDocument(HttpService service, String path) throws IOException {
    try (InputStream body =
        new ServiceClient(Configuration.createEmpty())
            .openStream(
                "127.0.0.1:" + service.getAddress().getPort(),
                "/console/" + path,
                Map.of("Authorization", "Bearer secret"),
                Duration.ofSeconds(30))) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private static TableStatus createTable(String name) {
    return new TableStatus(
        name,
        null,
        false,
        false,
        TablePolicy.DEFAULTS,
        Map.of(),
        null,
        List.of(),
        List.of(),
        null,
        null,
        List.of(),
        null,
        null);
  }
}
