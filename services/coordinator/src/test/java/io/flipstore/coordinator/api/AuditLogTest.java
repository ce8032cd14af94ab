package io.flipstore.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void throttleAnswersAnAppliedChangeAndRefusesTheNextBeforeItIsApplied(@TempDir Path directory)
      throws IOException {
    TokenSet tokens = TokenSet.EMPTY.withToken("job", "secret", List.of(Right.ADMIN), List.of("t"));
    ServiceClient client =
        new ServiceClient(
            Configuration.createEmpty()
                .withSetting(
                    "token_file", Files.writeString(directory.resolve("token"), "secret")));
    AuditLog audit = new AuditLog(directory, () -> false);
    Change change =
        Change.createForTable(
            "freeze", "t", "x".repeat(2 * (int) AuditThrottle.BURST_BYTES), Right.ADMIN);
    AtomicInteger changeCount = new AtomicInteger();
    try (HttpService service =
        new HttpService(Addresses.resolveAddress("127.0.0.1:0"), null, new TokenStore(tokens))) {
      service.addJsonRoute(
          "POST",
          "/",
          exchange -> audit.applyChange(exchange, change, changeCount::incrementAndGet, _ -> true));
      service.start();
      String address = "127.0.0.1:" + service.getAddress().getPort();

      assertThat(client.postJson(address, "/", "", Integer.class, TIMEOUT)).isEqualTo(1);

      assertThatExceptionOfType(HttpException.class)
          .isThrownBy(() -> client.postJson(address, "/", "", Integer.class, TIMEOUT))
          .satisfies(error -> assertThat(error.getStatus()).isEqualTo(503));
      assertThat(changeCount).hasValue(1);
    }
  }
}
