package io.flipstore.server.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkPacingTest {
  private static final double LINK_BYTES_PER_SECOND = 1e9;
  private static final int INTERVAL_COUNT = 120;

  private final LinkController controller = new LinkController();

  @Test
  void usesMostOfTheLinkAndRarelyFillsIt() {
    double rateSum = 0;
    int queueCount = 0;
    for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
      double rate = Math.min(LINK_BYTES_PER_SECOND, (double) controller.getBytesPerSecond());
      controller.addInterval(rate, 0.25, rate == LINK_BYTES_PER_SECOND);
      rateSum += rate;
      queueCount += rate == LINK_BYTES_PER_SECOND ? 1 : 0;
    }
    assertThat(rateSum / INTERVAL_COUNT).isGreaterThan(0.85 * LINK_BYTES_PER_SECOND);
    assertThat(queueCount).isLessThan(INTERVAL_COUNT / 8);
  }

  @Test
  void queueWithAnotherCauseLeavesMostOfTheRateEvenAfterSlowStart() {
    controller.addInterval(LINK_BYTES_PER_SECOND / 4, 0.25, true);
    controller.addInterval(LINK_BYTES_PER_SECOND / 4, 0.25, true);
    for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
      controller.addInterval(
          Math.min(LINK_BYTES_PER_SECOND, (double) controller.getBytesPerSecond()), 0.25, true);
    }
    assertThat((double) controller.getBytesPerSecond())
        .isGreaterThanOrEqualTo(0.85 * LINK_BYTES_PER_SECOND);
  }

  @Test
  void onlyDelayToBothPeersIsAQueue() {
    QueueDetector detector = new QueueDetector();
    detector.addIdleRoundTrip("first", 200_000);
    detector.addIdleRoundTrip("second", 200_000);
    detector.addRoundTrip("first", 9_000_000);
    detector.addRoundTrip("second", 900_000);
    assertThat(detector.finishInterval()).isFalse();
    detector.addRoundTrip("first", 9_000_000);
    detector.addRoundTrip("second", 9_000_000);
    assertThat(detector.finishInterval()).isTrue();
  }
}
