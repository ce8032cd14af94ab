package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.Configuration;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long SOURCE_BYTES_PER_SECOND = 3_000_000_000L;

  private RateController controller = new RateController(null);

  private static long[] countReads(double latencyMicros) {
    LatencyHistogram histogram = new LatencyHistogram();
    for (int read = 0; read < 50; read++) {
      histogram.recordLatency((long) (latencyMicros * 1000));
    }
    return IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
        .mapToLong(histogram::getCount)
        .toArray();
  }

  /** Runs a disk whose read latency in microseconds is a function of the MB/s that are written. */
  private long runTransfer(int intervalCount, DoubleUnaryOperator latencyMicros) {
    for (int interval = 0; interval < intervalCount; interval++) {
      long rate = Math.min(controller.getBytesPerSecond(), SOURCE_BYTES_PER_SECOND);
      controller.addTransferInterval(
          countReads(latencyMicros.applyAsDouble(rate / 1e6)), rate / 500, INTERVAL_NANOS);
    }
    return controller.getBytesPerSecond();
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
  void rateSettlesWhereTheTransferAddsTheAllowedLatency() {
    controller.addIdleInterval(countReads(100), INTERVAL_NANOS);
    long expectedRate = RateController.MAX_ADDED_NANOS * 1000;
    assertThat(runTransfer(1000, megabytes -> 100 + megabytes))
        .isBetween(expectedRate * 3 / 4, expectedRate * 21 / 20);
  }

  @Test
  void slownessWithAnotherCauseDoesNotLowerTheRate() {
    controller.addIdleInterval(countReads(9000), INTERVAL_NANOS);
    assertThat(runTransfer(1000, _ -> 9000))
        .isBetween(SOURCE_BYTES_PER_SECOND, 2 * SOURCE_BYTES_PER_SECOND);
  }

  @Test
  void rateHalvesWithinTwentyMillisecondsAndRecoversWithNewBaseline() {
    controller.addIdleInterval(countReads(100), INTERVAL_NANOS);
    long fullRate = runTransfer(1000, _ -> 100);
    assertThat(runTransfer(10, _ -> 5000)).isLessThan(fullRate / 2);
    assertThat(runTransfer(500, _ -> 5000)).isEqualTo(RateController.MIN_BYTES_PER_SECOND);
    controller.addIdleInterval(countReads(5000), INTERVAL_NANOS);
    assertThat(runTransfer(1000, _ -> 5000)).isGreaterThan(SOURCE_BYTES_PER_SECOND);
  }

  @Test
  void configuredTargetReplacesTheBaseline() {
    controller = new RateController(Duration.ofMillis(2));
    controller.addIdleInterval(countReads(9000), INTERVAL_NANOS);
    assertThat(runTransfer(500, _ -> 9000)).isEqualTo(RateController.MIN_BYTES_PER_SECOND);
  }

  @Test
  void deadlineRaisesTheRateAndTheOperationSizeUpToTheServerBudget() {
    TransferPacer pacer =
        new TransferPacer(
            ServerSettings.DEFAULTS, new LatencyHistogram(), new RateLimiter(2_000_000_000));
    assertThat(pacer.getOperationBytes()).isEqualTo(TransferPacer.MIN_OPERATION_BYTES);
    pacer.setRequiredRate(900_000_000);
    assertThat(pacer.getBytesPerSecond()).isEqualTo(900_000_000);
    pacer.setRequiredRate(9_000_000_000L);
    assertThat(pacer.getBytesPerSecond()).isEqualTo(2_000_000_000);
    assertThat(pacer.getOperationBytes()).isGreaterThan(TransferPacer.MIN_OPERATION_BYTES);
  }

  @Test
  void adaptiveRateIgnoresSmallSamples() {
    long[] readCounts = new long[LatencyHistogram.BUCKET_COUNT];
    readCounts[readCounts.length - 1] = 5;
    controller.addTransferInterval(readCounts, 0, INTERVAL_NANOS);
    assertThat(controller.getBytesPerSecond()).isEqualTo(160_000_000);
  }

  @Test
  void onlyAdaptivePacingReactsToSlowReads() throws IOException {
    assertThat(measureRateAfterSlowReads("fixed")).isEqualTo(160_000_000);
    assertThat(measureRateAfterSlowReads("adaptive")).isLessThan(150_000_000);
  }

  private static long measureRateAfterSlowReads(String pacing) throws IOException {
    ServerSettings settings =
        Configuration.createEmpty()
            .withOverrides(List.of("server.pacing=" + pacing))
            .getSection(ServerSettings.SECTION, ServerSettings.DEFAULTS);
    LatencyHistogram reads = new LatencyHistogram();
    TransferPacer pacer =
        new TransferPacer(settings, reads, new RateLimiter(settings.computeMaxBytesPerSecond()));
    pacer.runOperation(
        0,
        () -> {
          IntStream.range(0, 1000).forEach(_ -> reads.recordLatency(MILLISECONDS.toNanos(9)));
          long sampleDueNanos = System.nanoTime() + INTERVAL_NANOS;
          await().until(() -> System.nanoTime() > sampleDueNanos);
          pacer.setRequiredRate(0);
        });
    return pacer.getBytesPerSecond();
  }

  /**
   * The machine is stopped for 30% of the time, for 8 ms on average, whatever the transfer does.
   */
  @Test
  void stallsOfTheMachineLeaveMostOfTheRate() {
    long sourceRate = 300_000_000;
    Random random = new Random(1);
    long totalNanos = 0;
    long totalBytes = 0;
    long unpacedBytes = 0;
    while (totalNanos < SECONDS.toNanos(60)) {
      int stalledIntervals = random.nextInt(10) == 0 ? (int) (4.5 * random.nextExponential()) : 0;
      long[] readCounts = countReads(300);
      for (int interval = 1; interval <= stalledIntervals; interval++) {
        long[] delayedCounts = countReads(2000 * interval);
        Arrays.setAll(readCounts, bucket -> readCounts[bucket] + delayedCounts[bucket]);
      }
      long durationNanos = (1 + stalledIntervals) * INTERVAL_NANOS;
      if (totalNanos < SECONDS.toNanos(2)
          || totalNanos % SECONDS.toNanos(1) < MILLISECONDS.toNanos(20)) {
        controller.addIdleInterval(readCounts, durationNanos);
      } else {
        long byteCount = Math.min(controller.getBytesPerSecond(), sourceRate) / 500;
        controller.addTransferInterval(readCounts, byteCount, durationNanos);
        totalBytes += byteCount;
        unpacedBytes += sourceRate / 500;
      }
      totalNanos += durationNanos;
    }
    assertThat(totalBytes).isGreaterThan(unpacedBytes * 8 / 10);
  }
}
