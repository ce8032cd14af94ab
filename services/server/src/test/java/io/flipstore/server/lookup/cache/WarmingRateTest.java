package io.flipstore.server.lookup.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmingRateTest {
  private static final double DISK_READS_PER_SECOND = 20_000;
  private static final double LOOKUPS_PER_SECOND = 60_000;
  private static final double SLICE_SECONDS = 0.1;
  private static final double SLOW_READ_SECONDS = 0.002;
  private static final int SLICE_COUNT = 600;

  private final WarmingRate rate = new WarmingRate();

  /** The disk answers at once until a time slice's quota is used, as a Linux control group does. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 5000, 10_000, 15_000})
  void usesAThrottledDiskWithoutSettingP99(int missesPerSecond) {
    double missShare = missesPerSecond / LOOKUPS_PER_SECOND;
    double meanReadsPerSecond = 0;
    double delayedShare = 0;
    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      double runningShare =
          Math.min(1, DISK_READS_PER_SECOND / (missesPerSecond + rate.getReadsPerSecond()));
      meanReadsPerSecond += rate.getReadsPerSecond() * runningShare / SLICE_COUNT;
      delayedShare += missShare * (1 - runningShare) / SLICE_COUNT;
      double slowShare =
          missShare * Math.max(0, 1 - runningShare - SLOW_READ_SECONDS / SLICE_SECONDS);
      rate.recordWarmingPeriod(SLICE_SECONDS, slowShare, true);
    }

    assertThat(delayedShare).isLessThan(0.005);
    assertThat(meanReadsPerSecond).isGreaterThan((DISK_READS_PER_SECOND - missesPerSecond) / 2);
  }

  @Test
  void slowReadsThatAlsoOccurWithoutWarmingDoNotLowerTheRate() {
    rate.recordIdlePeriod(60, 0.02);

    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      rate.recordWarmingPeriod(SLICE_SECONDS, 0.02, true);
    }

    assertThat(rate.getReadsPerSecond()).isEqualTo(WarmingRate.MAX_READS_PER_SECOND);
  }

  @Test
  void unusedRateDoesNotRise() {
    double initialReadsPerSecond = rate.getReadsPerSecond();

    rate.recordWarmingPeriod(600, 0, false);

    assertThat(rate.getReadsPerSecond()).isEqualTo(initialReadsPerSecond);
  }
}
