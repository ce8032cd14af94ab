package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.LookupStatistics.ReadLatency;
import io.flipstore.service.Configuration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacingTest {
  private static final ReadLatency FAST_READS = new ReadLatency(1000, 100, 200, 500);
  private static final ReadLatency SLOW_READS = new ReadLatency(1000, 100, 200, 9000);

  private final TransferPacer pacer = new TransferPacer(ServerSettings.DEFAULTS);

  private long getConvergedRate(ReadLatency latency, long requiredRate) {
    for (int step = 0; step < 20; step++) {
      pacer.adaptToLatency(latency);
    }
    return pacer.getRate(requiredRate, false);
  }

  @Test
  void limiterSpacesOperationsEvenlyAndSavesNoBurstWhileIdle() {
    RateLimiter limiter = new RateLimiter(100_000_000);
    limiter.reserveStartNanos(100_000, 0);
    long nowNanos = SECONDS.toNanos(60);

    for (int operation = 0; operation < 100; operation++) {
      assertThat(limiter.reserveStartNanos(100_000, nowNanos))
          .isEqualTo(nowNanos - RateLimiter.MAX_CREDIT_NANOS + MILLISECONDS.toNanos(operation));
    }
  }

  @Test
  void adaptiveRateBacksOffToWhatDeadlinesNeedAndRecovers() {
    assertThat(getConvergedRate(SLOW_READS, 0)).isEqualTo(40_000_000);
    assertThat(getConvergedRate(SLOW_READS, 90_000_000)).isEqualTo(90_000_000);
    assertThat(getConvergedRate(SLOW_READS, 900_000_000)).isEqualTo(160_000_000);
    assertThat(getConvergedRate(FAST_READS, 0)).isEqualTo(160_000_000);
  }

  @Test
  void adaptiveRateIgnoresSmallSamples() {
    assertThat(getConvergedRate(new ReadLatency(5, 9000, 9000, 9000), 0)).isEqualTo(160_000_000);
  }

  @Test
  void fixedRateIgnoresLatencyAndHalvesOutOfTurn() {
    TransferPacer fixed =
        new TransferPacer(
            Configuration.createEmpty()
                .withOverrides(List.of("server.pacing=fixed"))
                .getSection(ServerSettings.SECTION, ServerSettings.DEFAULTS));

    fixed.adaptToLatency(SLOW_READS);

    assertThat(fixed.getRate(0, false)).isEqualTo(160_000_000);
    assertThat(fixed.getRate(0, true)).isEqualTo(80_000_000);
  }
}
