package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Every lookup of this server exceeds its latency target, as on a saturated machine. */
class LateLookupsTest extends ServerFixture {
  private static final int FILE_BYTES = 8_000_000;

  /** The share of a late server is a sixteenth. */
  private static final long MIN_BYTES_PER_SECOND = 1_000_000;

  @Test
  void shortDeadlineRaisesTheRateAboveWhatLookupsTolerate() throws IOException {
    TestServer server =
        startServer("server.base_network_rate=16MB", "server.read_latency_target=0ms");
    Manifest live = activateBuild(uploadBuild(1));
    Manifest next = uploadBuild(1, FILE_BYTES);
    waitUntil(() -> {
      server.assertAnswersKeys(1, live);
      assertThat(server.readMetric("transfer_limit_bytes_per_second"))
          .isEqualTo(MIN_BYTES_PER_SECOND);
    });

    // The fault keeps the download pending until its rate has been read.
    blobStore.fault = FaultyBlobStore.Fault.CORRUPT;
    coordinator.setDeadline(2, Instant.now().plusSeconds(3));
    coordinator.putVersion(2, next, VersionPhase.DOWNLOADING, false, 0);

    // An idle server has no limit, so only a finite one shows the deadline's floor.
    waitUntil(() -> {
      server.assertAnswersKeys(1, live);
      assertThat(server.readMetric("transfer_limit_bytes_per_second"))
          .isBetween(FILE_BYTES / 3L, Long.MAX_VALUE / 2);
    });
    blobStore.fault = FaultyBlobStore.Fault.NONE;
    server.waitUntilReady(next);
  }

  /** At the rate that the lookups tolerate, the download would take 16 s. */
  @Test
  void downloadMeetsAShortDeadlineWhileEveryLookupIsLate() throws IOException {
    TestServer server =
        startServer("server.base_network_rate=16MB", "server.read_latency_target=0ms");
    Manifest live = activateBuild(uploadBuild(1));
    Manifest next = uploadBuild(1, 2 * FILE_BYTES);
    waitUntil(() -> {
      server.assertAnswersKeys(1, live);
      assertThat(server.readMetric("transfer_limit_bytes_per_second"))
          .isEqualTo(MIN_BYTES_PER_SECOND);
    });

    Instant deadline = Instant.now().plusSeconds(10);
    coordinator.setDeadline(2, deadline);
    coordinator.putVersion(2, next, VersionPhase.DOWNLOADING, false, 0);
    while (server.getLastHeartbeat().builds().stream()
        .noneMatch(report ->
            report.buildId().equals(next.buildId()) && !report.readyPartitions().isEmpty())) {
      assertThat(Instant.now()).isBefore(deadline);
      server.assertAnswersKeys(1, live);
    }
  }
}
