package io.flipstore.server.lookup.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateMeterTest {
  private long nowNanos;
  private final RateMeter meter = new RateMeter(() -> nowNanos);

  @Test
  void peakRateReachesThatOfNewTrafficWithinHalfASecond() {
    measureIntervals(100, 0);

    assertThat(measureIntervals(5, 10)).isBetween(90.0, 100.0);
    assertThat(meter.measureEventsPerSecond()).isBetween(20.0, 25.0);
  }

  @Test
  void peakRateOutlastsAPauseBetweenBatches() {
    measureIntervals(100, 10);

    assertThat(measureIntervals(10, 0)).isBetween(55.0, 65.0);
  }

  /** Returns the peak rate after {@code intervalCount} intervals of 100 ms. */
  private double measureIntervals(int intervalCount, int eventsPerInterval) {
    double eventsPerSecond = 0;
    for (int interval = 0; interval < intervalCount; interval++) {
      nowNanos += 100_000_000;
      meter.recordEvents(eventsPerInterval);
      eventsPerSecond = meter.measurePeakEventsPerSecond();
    }
    return eventsPerSecond;
  }
}
