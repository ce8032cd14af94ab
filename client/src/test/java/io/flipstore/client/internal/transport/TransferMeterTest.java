package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class TransferMeterTest {
  private static final long MIN_SAMPLE_NANOS = 125;

  private final TransferMeter meter = new TransferMeter();

  /** The origin of {@link System#nanoTime} is arbitrary. */
  private long nowNanos = -100;

  private final TransferMeter.Transfer transfer = meter.startTransfer(nowNanos);

  @Test
  void needsASampleOfTheMinimumDuration() {
    receiveBytes(/* durationNanos= */ 100, /* bytesPerNano= */ 1);
    assertThat(estimateRate()).isInfinite();
    receiveBytes(/* durationNanos= */ 100, /* bytesPerNano= */ 1);
    assertRate(1);
  }

  @Test
  void estimatesTheWholeLinkDuringAndAfterAConcurrentTransfer() {
    TransferMeter.Transfer other = meter.startTransfer(nowNanos);
    receiveBytes(/* durationNanos= */ 300, /* bytesPerNano= */ 10);
    assertRate(10);

    meter.endTransfer(other, nowNanos);
    for (int step = 0; step < 4; step++) {
      receiveBytes(/* durationNanos= */ 50, /* bytesPerNano= */ 10);
      assertRate(10);
    }
  }

  @Test
  void findsASlowServerBetweenTheTransfersOfFastOnes() {
    for (int step = 0; step < 20; step++) {
      TransferMeter.Transfer other = meter.startTransfer(nowNanos);
      receiveBytes(/* durationNanos= */ 5, /* bytesPerNano= */ 100);
      meter.endTransfer(other, nowNanos);
      receiveBytes(/* durationNanos= */ 10, /* bytesPerNano= */ 1);
    }
    assertRate(1);
  }

  @Test
  void ignoresOneStallButNotTwo() {
    receiveBytes(/* durationNanos= */ 200, /* bytesPerNano= */ 10);
    nowNanos += 400;
    assertRate(10);
    receiveBytes(/* durationNanos= */ 200, /* bytesPerNano= */ 10);
    assertRate(10);
    nowNanos += 400;
    assertRate(5);
  }

  private double estimateRate() {
    return meter.estimateBytesPerNano(transfer, MIN_SAMPLE_NANOS, nowNanos);
  }

  private void assertRate(double expectedBytesPerNano) {
    assertThat(estimateRate()).isCloseTo(expectedBytesPerNano, withinPercentage(2));
  }

  /** The rate is that of all transfers in progress together. */
  private void receiveBytes(int durationNanos, int bytesPerNano) {
    for (int step = 0; step < durationNanos; step++) {
      meter.recordBytes(bytesPerNano, ++nowNanos);
    }
  }
}
