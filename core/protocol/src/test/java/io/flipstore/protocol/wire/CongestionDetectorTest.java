package io.flipstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  private final CongestionDetector detector = new CongestionDetector();
  private long nowNanos;

  @Test
  void reportsNoLoadOfASlowDevice() {
    assertThat(recordReads(100, index -> 20 * MILLISECOND)).isZero();
  }

  @Test
  void reportsAGrowingQueueOfASlowDevice() {
    assertThat(recordReads(100, index -> (20 + index) * MILLISECOND)).isGreaterThan(0.5);
  }

  @Test
  void stopsReportingADeviceThatStaysSlowWithoutLoad() {
    recordReads(100, index -> MILLISECOND / 10);
    assertThat(recordReads(100, index -> 20 * MILLISECOND)).isGreaterThan(0.5);
    assertThat(recordReads(2500, index -> 20 * MILLISECOND)).isZero();
  }

  /** Completes one read per millisecond, and returns the share of the load to shed. */
  private double recordReads(int readCount, IntToLongFunction latencyNanos) {
    for (int index = 0; index < readCount; index++) {
      nowNanos += MILLISECOND;
      long submitNanos = nowNanos - latencyNanos.applyAsLong(index);
      detector.recordRead(
          Lane.INTERACTIVE, submitNanos, submitNanos, /* isBacklogged= */ false, nowNanos);
    }
    return detector.getSignal().getShare(nowNanos);
  }
}
