package io.flipstore.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentConnectionsTest {
  private static final int MAX_CONNECTION_COUNT = 20;

  /** The JDK reads its connection limit once, so a second JVM runs the service. */
  @Test
  void silentConnectionsAtTheLimitLockOutNoCaller(@TempDir Path directory) throws Exception {
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.httpserver.maxConnections=" + MAX_CONNECTION_COUNT,
                "--add-opens=jdk.httpserver/sun.net.httpserver=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Scenario.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Scenario {
    private Scenario() {}

    public static void main(String[] arguments) throws IOException {
      try (HttpService service =
          new HttpService(
              Addresses.resolveAddress("127.0.0.1:0"), null, new TokenStore(TokenSet.EMPTY))) {
        service.addRoute("GET", "/", _ -> {});
        service.start();
        int port = service.getAddress().getPort();
        List<Socket> silent = new ArrayList<>();
        for (int count = 0; count < MAX_CONNECTION_COUNT; count++) {
          silent.add(new Socket(service.getAddress().getAddress(), port));
        }
        new ServiceClient(Configuration.createEmpty())
            .sendRequest("GET", "127.0.0.1:" + port, "/", null, Duration.ofSeconds(30));
        for (Socket socket : silent) {
          socket.close();
        }
      }
    }
  }
}
