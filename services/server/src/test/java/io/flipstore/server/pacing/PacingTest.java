package io.flipstore.server.pacing;

import static io.flipstore.server.pacing.RateLimiter.UNLIMITED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.runtime.Configuration;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long NETWORK_RATE = ServerSettings.DEFAULTS.baseNetworkRate().bytes();
  private static final long DISK_RATE = ServerSettings.DEFAULTS.baseDiskRate().bytes();

  private final LatencyHistogram reads = new LatencyHistogram();
  private LatencyBackoff backoff = new LatencyBackoff(reads, null);
  private ServerPacer pacer;
  private DiskPacer disk;

  private void createBusyServer(String... overrides) {
    ServerSettings settings =
        Configuration.createEmpty()
            .withOverrides(List.of(overrides))
            .getSection(ServerSettings.SECTION, ServerSettings.DEFAULTS);
    pacer = new ServerPacer(settings);
    disk = new DiskPacer(UNLIMITED, new RateLimiter(settings.computeMaxBytesPerSecond()));
    pacer.addDisk(disk, reads);
    pacer.sampleLookups(1000, System.nanoTime());
  }

  /** Returns the rates of the network and of the disk. */
  private List<Long> updateRates(long deadlineRate, boolean isUrgent, int diskCount) {
    pacer.updateRates(deadlineRate, isUrgent, diskCount);
    return List.of(pacer.getDownloadLimiter().getBytesPerSecond(), disk.getBytesPerSecond());
  }

  private void recordReads(int readCount, long latencyMicros) {
    IntStream.range(0, readCount).forEach(_ -> reads.recordLatency(latencyMicros * 1000));
  }

  private double runBackoff(int seconds, boolean hasTransfer, long latencyMicros) {
    double fraction = 0;
    for (int sample = 0; sample < seconds * 4; sample++) {
      recordReads(100, latencyMicros);
      fraction = backoff.updateFraction(hasTransfer, 0.25);
    }
    return fraction;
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
  void eachRateIsTheLargerOfItsBaseRateAndTheDeadlineRate() {
    createBusyServer();
    assertThat(updateRates(1_000_000, false, 1)).containsExactly(NETWORK_RATE, DISK_RATE);
    assertThat(updateRates(150_000_000, false, 1)).containsExactly(150_000_000L, DISK_RATE);
    assertThat(updateRates(780_000_000, false, 2)).containsExactly(780_000_000L, 390_000_000L);
  }

  @Test
  void urgentDownloadAndIdleServerRunAtFullSpeed() {
    createBusyServer();
    assertThat(updateRates(0, true, 1)).containsOnly(UNLIMITED);
    long laterNanos = System.nanoTime() + SECONDS.toNanos(2);
    pacer.sampleLookups(1001, laterNanos);
    assertThat(updateRates(0, false, 1)).containsOnly(UNLIMITED);
    pacer.sampleLookups(1100, laterNanos + 1);
    assertThat(updateRates(0, false, 1)).containsExactly(NETWORK_RATE, DISK_RATE);
  }

  @Test
  void deadlineRaisesTheRateAndTheOperationSizeUpToTheServerBudget() {
    createBusyServer("server.transfer_rate=2GB");
    updateRates(0, false, 1);
    assertThat(disk.getOperationBytes()).isEqualTo(DiskPacer.MIN_OPERATION_BYTES);
    assertThat(updateRates(9_000_000_000L, false, 1)).endsWith(2_000_000_000L);
    assertThat(disk.getOperationBytes()).isGreaterThan(DiskPacer.MIN_OPERATION_BYTES);
  }

  @Test
  void slowLookupsLowerOnlyAdaptivePacingAndNeverBelowTheDeadlineRate() throws IOException {
    assertThat(measureRatesAfterSlowReads("fixed")).containsExactly(UNLIMITED, 160_000_000L);
    assertThat(measureRatesAfterSlowReads("adaptive")).containsOnly(90_000_000L);
  }

  private List<Long> measureRatesAfterSlowReads(String pacing) throws IOException {
    createBusyServer("server.pacing=" + pacing);
    disk.runOperation(0, () -> recordReads(1000, 9000));
    pacer.sampleLookups(2000, System.nanoTime() + SECONDS.toNanos(5));
    return updateRates(90_000_000, false, 1);
  }

  @Test
  void hungOperationDoesNotBlockOthers() throws IOException {
    createBusyServer();
    AtomicBoolean hasRun = new AtomicBoolean();
    disk.runOperation(0, () -> disk.runOperation(0, () -> hasRun.set(true)));
    assertThat(hasRun).isTrue();
  }

  @Test
  void baselineDoesNotRiseDuringLongTransferAndTheRateRecovers() {
    runBackoff(5, false, 100);
    assertThat(runBackoff(600, true, 100)).isEqualTo(1);
    assertThat(runBackoff(1, true, 5000)).isLessThan(0.51);
    assertThat(runBackoff(600, true, 5000)).isEqualTo(LatencyBackoff.MIN_FRACTION);
    assertThat(runBackoff(3, true, 100)).isEqualTo(1);
  }

  @Test
  void rateHalvesWithinOneSecondAndRecoversWithNewBaseline() {
    runBackoff(5, false, 100);
    assertThat(runBackoff(1, true, 5000)).isLessThan(0.51);
    assertThat(runBackoff(10, true, 5000)).isEqualTo(LatencyBackoff.MIN_FRACTION);

    runBackoff(2, false, 5000);
    assertThat(runBackoff(600, true, 5000)).isEqualTo(1);
  }

  @Test
  void slownessWithAnotherCauseDoesNotLowerTheRate() {
    runBackoff(1, false, 9000);
    assertThat(runBackoff(10, true, 9000)).isEqualTo(1);
  }

  @Test
  void configuredTargetReplacesTheBaseline() {
    backoff = new LatencyBackoff(reads, Duration.ofMillis(2));
    runBackoff(1, false, 9000);
    assertThat(runBackoff(10, true, 9000)).isEqualTo(LatencyBackoff.MIN_FRACTION);
  }

  @Test
  void backoffIgnoresSmallSamples() {
    recordReads(5, 100_000);
    assertThat(backoff.updateFraction(true, 0.25)).isEqualTo(1);
  }

  /**
   * The machine is stopped for 30% of the time, for 8 ms on average, whatever the transfer does.
   */
  @Test
  void stallsOfTheMachineLeaveMostOfTheRate() {
    Random random = new Random(1);
    double fractionSum = 0;
    for (int sample = -8; sample < 240; sample++) {
      for (int millis = 0; millis < 250; millis += 2) {
        int stalledIntervals = random.nextInt(10) == 0 ? (int) (4.5 * random.nextExponential()) : 0;
        recordReads(50, 300);
        IntStream.rangeClosed(1, stalledIntervals).forEach(index -> recordReads(50, 2000L * index));
        millis += 2 * stalledIntervals;
      }
      double fraction = backoff.updateFraction(sample >= 0, 0.25);
      fractionSum += sample >= 0 ? fraction : 0;
    }
    assertThat(fractionSum / 240).isGreaterThan(0.8);
  }
}
