package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.runtime.auth.Right;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A server with lookups leaves the link's capacity above {@code base_network_rate} to them. Each
 * duration is a lower bound, which a slow machine only exceeds further.
 */
class NetworkRateTest extends ServerFixture {
  private static final int FILE_BYTES = 2_000_000;

  /** The limiter lets the first and the last chunk pass without a wait. */
  private static final Duration MIN_TRANSFER_TIME = Duration.ofMillis(1700);

  /** A server is idle, and unpaced, after a second with fewer than ten lookups. */
  private static final Duration MAX_LOOKUP_TIME = Duration.ofMillis(100);

  private TestServer server;
  private Manifest live;

  @BeforeEach
  void startServerWithBuild() throws IOException {
    server = startServer("server.base_network_rate=1MB");
    live = activateBuild(uploadBuild(1, FILE_BYTES));
  }

  @Test
  void downloadKeepsToTheBaseRate() throws Exception {
    Manifest next = uploadBuild(1, FILE_BYTES);
    assertPacedDuringLookups(() -> {
      coordinator.putVersion(2, next, VersionPhase.DOWNLOADING, false, 0);
      server.waitUntilReady(next);
      return null;
    });
  }

  @Test
  void uploadKeepsToTheBaseRate() throws Exception {
    assertPacedDuringLookups(() ->
        assertThat(server.sendGet("/v1/files/t/" + live.buildId() + "/00000.partition", Right.NODE))
            .hasSizeGreaterThan(FILE_BYTES));
  }

  private void assertPacedDuringLookups(Callable<?> transfer) throws Exception {
    server.assertAnswersKeys(1, live);
    FutureTask<Duration> transferTime =
        new FutureTask<>(() -> {
          waitUntil(() ->
              assertThat(server.readMetric("transfer_limit_bytes_per_second"))
                  .isLessThanOrEqualTo(1_000_000));
          long startNanos = System.nanoTime();
          transfer.call();
          return Duration.ofNanos(System.nanoTime() - startNanos);
        });
    Thread.ofPlatform().daemon().start(transferTime);
    long maxLookupNanos = 0;
    for (long startNanos = System.nanoTime(); !transferTime.isDone(); ) {
      server.lookUpKey(1, live, 0);
      Thread.sleep(2);
      long nowNanos = System.nanoTime();
      maxLookupNanos = Math.max(maxLookupNanos, nowNanos - startNanos);
      startNanos = nowNanos;
    }

    assumeTrue(
        transferTime.get().compareTo(MIN_TRANSFER_TIME) >= 0
            || maxLookupNanos < MAX_LOOKUP_TIME.toNanos(),
        "The machine delayed the lookups, so the server may have been idle");
    assertThat(transferTime.get()).isGreaterThanOrEqualTo(MIN_TRANSFER_TIME);
  }
}
