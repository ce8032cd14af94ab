package io.flipstore.server.pacing;

import static io.flipstore.server.pacing.RateLimiter.UNLIMITED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.Configuration;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import io.flipstore.server.pacing.ServerPacer.Demand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingTest {
  private static final long NETWORK_RATE = ServerSettings.DEFAULTS.baseNetworkRate().bytes();
  private static final long DISK_RATE = ServerSettings.DEFAULTS.baseDiskRate().bytes();

  private static final long SAMPLE_MILLIS = 250;
  private static final Demand NO_DEMAND = new Demand(0, 0, false, false, 1);

  private final LatencyHistogram reads = new LatencyHistogram();
  private ServerPacer pacer;
  private DiskPacer disk;
  private Demand demand = NO_DEMAND;
  private boolean isOtherGroupsTurn;
  private boolean hasTransfer;
  private long lookupCount;
  private long nowNanos;

  /** Creates a server whose lookups have had a delay of 0.2 ms. */
  private void createBusyServer(String... overrides) {
    ServerSettings settings =
        Configuration.createEmpty()
            .withOverrides(List.of(overrides))
            .getSection(ServerSettings.SECTION, ServerSettings.DEFAULTS);
    pacer = new ServerPacer(settings);
    disk = new DiskPacer(UNLIMITED, new RateLimiter(settings.computeMaxBytesPerSecond()));
    pacer.addDisk(disk, reads);
    nowNanos = System.nanoTime();
    runServer(10, false, 100, 100);
  }

  /** Returns the rates of the network and of the disk. */
  private List<Long> getRates() {
    return List.of(pacer.getDownloadLimiter().getBytesPerSecond(), disk.getBytesPerSecond());
  }

  private static void recordLatencies(LatencyHistogram histogram, int count, long micros) {
    IntStream.range(0, count).forEach(_ -> histogram.recordLatency(micros * 1000));
  }

  private List<Long> runServer(int seconds, boolean transfers, long loopMicros, long readMicros) {
    hasTransfer = transfers;
    for (int sample = 0; sample < seconds * 1000L / SAMPLE_MILLIS; sample++) {
      recordLatencies(pacer.loopDelays, 20, loopMicros);
      recordLatencies(reads, 100, readMicros);
      finishSample(100);
    }
    return getRates();
  }

  private void finishSample(int addedLookupCount) {
    lookupCount += addedLookupCount;
    nowNanos += MILLISECONDS.toNanos(SAMPLE_MILLIS);
    if (hasTransfer) {
      disk.markTransfer();
    }
    pacer.sampleLookups(lookupCount, isOtherGroupsTurn, nowNanos);
    pacer.updateRates(demand);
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
  void transferStartsSlowlyAndReachesTheBaseRates() {
    createBusyServer();
    assertThat(getRates()).containsExactly(NETWORK_RATE / 4, DISK_RATE / 4);
    assertThat(pacer.getSustainedBytesPerSecond()).isEqualTo(NETWORK_RATE);
    assertThat(runServer(4, true, 100, 100)).containsExactly(NETWORK_RATE, DISK_RATE);
    assertThat(runServer(600, true, 100, 100)).containsExactly(NETWORK_RATE, DISK_RATE);
  }

  @Test
  void lowRateGetsOneThreadUnlessADeadlineSetsIt() {
    createBusyServer();
    assertThat(pacer.computeThreadsPerDisk()).isOne();
    runServer(4, true, 100, 100);
    assertThat(pacer.computeThreadsPerDisk()).isEqualTo(4);
    runServer(3, true, 9000, 100);
    assertThat(pacer.computeThreadsPerDisk()).isOne();
    pacer.updateRates(new Demand(20_000_000, 10_000_000, false, false, 1));
    assertThat(pacer.computeThreadsPerDisk()).isEqualTo(4);
  }

  @Test
  void eachRateIsTheLargerOfItsBaseRateAndTheTargetRate() {
    createBusyServer();
    demand = new Demand(150_000_000, 1_000_000, false, false, 1);
    assertThat(runServer(10, true, 100, 100)).containsExactly(150_000_000L, DISK_RATE);
    demand = new Demand(780_000_000, 1_000_000, false, false, 2);
    assertThat(runServer(10, true, 100, 100)).containsExactly(780_000_000L, 390_000_000L);
  }

  @Test
  void urgentDownloadAndIdleServerRunAtFullSpeed() {
    createBusyServer();
    pacer.updateRates(new Demand(0, 0, true, false, 1));
    assertThat(getRates()).containsOnly(UNLIMITED);
    IntStream.range(0, 8).forEach(_ -> finishSample(1));
    assertThat(getRates()).containsOnly(UNLIMITED);
    finishSample(100);
    assertThat(getRates()).containsExactly(NETWORK_RATE / 4, DISK_RATE / 4);
  }

  @Test
  void deadlineRaisesTheRateAndTheOperationSizeUpToTheServerBudget() {
    createBusyServer("server.transfer_rate=2GB");
    assertThat(disk.getOperationBytes()).isEqualTo(DiskPacer.MIN_OPERATION_BYTES);
    pacer.updateRates(new Demand(0, 9_000_000_000L, false, false, 1));
    assertThat(getRates()).endsWith(2_000_000_000L);
    assertThat(disk.getOperationBytes()).isGreaterThan(DiskPacer.MIN_OPERATION_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"5000, 100", "100, 5000", "600, 600"})
  void lateLookupsLowerTheRatesToTheFloorUntilTheyRecover(long loopMicros, long readMicros) {
    createBusyServer();
    demand = new Demand(90_000_000, 40_000_000, false, false, 1);
    runServer(10, true, 100, 100);

    assertThat(runServer(600, true, loopMicros, readMicros)).containsOnly(40_000_000L);
    assertThat(pacer.getMaintenanceFraction()).isEqualTo(0.25);
    assertThat(pacer.getUploadLimiter().getBytesPerSecond()).isEqualTo(40_000_000);

    assertThat(runServer(7, true, 100, 100)).containsExactly(NETWORK_RATE, DISK_RATE);
    assertThat(pacer.getMaintenanceFraction()).isEqualTo(1);
    assertThat(pacer.getSustainedBytesPerSecond()).isLessThan(NETWORK_RATE / 2);
  }

  @Test
  void replicaKeepsAQuarterOfTheBaseRateUnlessTheServerIsOverloaded() {
    createBusyServer();
    demand = new Demand(0, 0, false, true, 1);
    assertThat(runServer(60, true, 15_000, 100)).containsExactly(NETWORK_RATE / 4, DISK_RATE / 4);
    assertThat(pacer.computeThreadsPerDisk()).isEqualTo(4);

    assertThat(runServer(1, true, 100_000, 100).getFirst()).isEqualTo(NETWORK_RATE / 16);
    assertThat(pacer.computeThreadsPerDisk()).isOne();

    assertThat(runServer(4, true, 5_000, 100).getFirst()).isEqualTo(NETWORK_RATE / 4);
  }

  @Test
  void rateFallsToAQuarterWithinOneSecond() {
    createBusyServer();
    runServer(10, true, 100, 100);
    assertThat(runServer(1, true, 5000, 100).getFirst()).isLessThan(NETWORK_RATE / 4);
  }

  /** The target rate grows without bound as half of the deadline approaches. */
  @Test
  void missedTargetDoesNotRaiseTheRateOfALateServer() {
    createBusyServer();
    demand = new Demand(90_000_000, 40_000_000, false, false, 1);
    runServer(10, true, 5000, 100);
    demand = new Demand(90_000_000_000L, 40_000_000, false, false, 1);
    assertThat(runServer(10, true, 5000, 100)).containsOnly(40_000_000L);
  }

  @Test
  void fixedPacingIgnoresLateLookups() {
    createBusyServer("server.pacing=fixed");
    assertThat(runServer(10, true, 9000, 9000)).containsExactly(UNLIMITED, 160_000_000L);
    assertThat(pacer.getMaintenanceFraction()).isEqualTo(1);
  }

  @Test
  void hungOperationDoesNotBlockOthers() throws IOException {
    createBusyServer();
    AtomicBoolean hasRun = new AtomicBoolean();
    disk.runOperation(0, () -> disk.runOperation(0, () -> hasRun.set(true)));
    assertThat(hasRun).isTrue();
  }

  @Test
  void slownessWithAnotherCauseDoesNotLowerTheRate() {
    createBusyServer();
    runServer(30, false, 4500, 4500);
    assertThat(runServer(10, true, 4500, 4500)).containsExactly(NETWORK_RATE, DISK_RATE);
  }

  @Test
  void slownessThatPersistsAtTheMinimumRateDoesNotHoldTheRateThere() {
    createBusyServer();
    runServer(10, true, 100, 100);
    assertThat(runServer(3, true, 9000, 100).getFirst()).isEqualTo(NETWORK_RATE / 16);
    assertThat(pacer.getUploadLimiter().getBytesPerSecond()).isEqualTo(NETWORK_RATE / 4);
    assertThat(measureMeanRate(_ -> 9000)).isGreaterThan(NETWORK_RATE / 4.0);
  }

  @Test
  void burstOfDelayDoesNotRaiseTheTargetForTheRestOfTheTransfer() {
    createBusyServer();
    runServer(15, true, 50_000, 100);
    runServer(300, true, 100, 100);
    assertThat(measureMeanRate(rate -> rate > NETWORK_RATE / 2 ? 3000 : 100))
        .isLessThan(NETWORK_RATE / 2.0);
  }

  /**
   * Returns the network's mean rate over five minutes, in which the loops' delay follows that rate.
   */
  private double measureMeanRate(LongUnaryOperator loopMicros) {
    return IntStream.range(0, 300)
        .mapToLong(
            _ -> runServer(1, true, loopMicros.applyAsLong(getRates().getFirst()), 100).getFirst())
        .average()
        .orElseThrow();
  }

  /** Each 1% of the base rate adds 2% to the delay. */
  @ParameterizedTest
  @CsvSource({"0, 0.4, 0.6", "1, 0.07, 0.2"})
  void waitForACoreMayGrowByAQuarterAndOtherDelayMayDouble(
      double runQueueFraction, double minShare, double maxShare) {
    createBusyServer();
    pacer.runQueueFraction = runQueueFraction;
    runServer(60, false, 4000, 100);
    assertThat(measureMeanRate(rate -> 4000 + 8000 * rate / NETWORK_RATE) / NETWORK_RATE)
        .isBetween(minShare, maxShare);
  }

  @Test
  void turnOfAnotherGroupDoesNotRaiseTheBaseline() {
    createBusyServer();
    isOtherGroupsTurn = true;
    runServer(60, false, 5000, 100);
    isOtherGroupsTurn = false;
    demand = new Demand(90_000_000, 40_000_000, false, false, 1);
    pacer.updateRates(demand);
    assertThat(runServer(20, true, 5000, 100)).containsOnly(40_000_000L);
  }

  @Test
  void configuredTargetReplacesTheBaseline() {
    createBusyServer("server.read_latency_target=2ms");
    runServer(30, false, 100, 9000);
    assertThat(runServer(60, true, 100, 9000).getFirst()).isEqualTo(NETWORK_RATE / 16);
  }

  @Test
  void smallSamplesAreIgnored() {
    LatencySampler sampler = new LatencySampler(reads);
    recordLatencies(reads, 5, 100_000);
    assertThat(sampler.samplePercentileNanos(System.nanoTime())).isZero();
  }

  @Test
  void probeMeasuresTheBacklogOfALoop() {
    LatencyHistogram delays = new LatencyHistogram();
    LatencySampler sampler = new LatencySampler(delays);
    Executor loop = CompletableFuture.delayedExecutor(50, MILLISECONDS);
    try (var _ = new LoopDelayProbe(List.of(loop), delays, _ -> {}, () -> true)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> sampler.samplePercentileNanos(System.nanoTime()) >= MILLISECONDS.toNanos(50));
    }
  }

  /**
   * The machine is stopped for 30% of the time, for 8 ms on average, whatever the transfer does.
   */
  @Test
  void stallsOfTheMachineLeaveMostOfTheRate() {
    createBusyServer();
    Random random = new Random(1);
    double fractionSum = 0;
    for (int sample = -40; sample < 240; sample++) {
      for (int millis = 0; millis < SAMPLE_MILLIS; millis += 2) {
        int stalledIntervals = random.nextInt(10) == 0 ? (int) (4.5 * random.nextExponential()) : 0;
        for (int index = 0; index <= stalledIntervals; index++) {
          long micros = index == 0 ? 300 : 2000L * index;
          recordLatencies(reads, 50, micros);
          recordLatencies(pacer.loopDelays, random.nextInt(8) == 0 ? 1 : 0, micros);
        }
        millis += 2 * stalledIntervals;
      }
      hasTransfer = sample >= 0;
      finishSample(100);
      fractionSum += hasTransfer ? (double) getRates().getFirst() / NETWORK_RATE : 0;
    }
    assertThat(fractionSum / 240).isGreaterThan(0.8);
  }
}
