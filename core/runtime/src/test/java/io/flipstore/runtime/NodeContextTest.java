package io.flipstore.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeContextTest {
  private static final InetSocketAddress WILDCARD = new InetSocketAddress(0);

  @TempDir Path directory;

  @Test
  void refusesNonLoopbackAddressUnlessInsecure() throws IOException {
    try (NodeContext context = createContext(false)) {
      assertThatThrownBy(() -> context.checkListenAddress(WILDCARD))
          .hasMessageContaining("--insecure");
    }
    try (NodeContext context = createContext(true)) {
      assertThatNoException().isThrownBy(() -> context.checkListenAddress(WILDCARD));
    }
  }

  @Test
  void servesMetricsAndHealth() throws IOException {
    AtomicBoolean isReady = new AtomicBoolean();
    try (NodeContext context = createContext(false);
        HttpService service =
            context.createHttpService(Addresses.resolveAddress("127.0.0.1:0"), isReady::get)) {
      Counter.builder().name("test_events").register(context.getMetricsRegistry()).inc(3);
      service.start();

      assertThat(fetchText(service, "/metrics"))
          .contains("test_events_total 3.0", "jvm_memory_used_bytes");
      assertThat(fetchText(service, "/health/live")).contains("live");
      assertThatThrownBy(() -> fetchText(service, "/health/ready"))
          .hasFieldOrPropertyWithValue("status", 503);
      isReady.set(true);
      assertThat(fetchText(service, "/health/ready")).contains("ready");
    }
  }

  private NodeContext createContext(boolean isInsecure) throws IOException {
    return new NodeContext("node", directory, Configuration.createEmpty(), isInsecure);
  }

  private static String fetchText(HttpService service, String path) throws IOException {
    String address = "127.0.0.1:" + service.getAddress().getPort();
    ServiceClient client = new ServiceClient(Configuration.createEmpty());
    return new String(
        client.sendRequest("GET", address, path, null, Duration.ofSeconds(30)), UTF_8);
  }

  @Test
  void closesDataDirectoryToOtherUsers(@TempDir Path dataDirectory) throws Exception {
    Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    new NodeContext("node", dataDirectory, Configuration.createEmpty(), false).close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dataDirectory)))
        .isEqualTo("rwx------");
  }
}
