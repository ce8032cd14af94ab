package io.flipstore.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class FailoverDelayTest {
  private static final long MILLISECOND = 1_000_000;

  private final FailoverDelay delay =
      new FailoverDelay(SettingsParser.parseFile(null, Map.of("bootstrap", "127.0.0.1:1")), 0);
  private long nowNanos;

  @Test
  void followsCongestionUpToOneThirdOfTheTimeoutAndRecovers() {
    recordAnswers(300, 60);
    assertThat(delay.getNanos()).isBetween(110 * MILLISECOND, 150 * MILLISECOND);
    recordAnswers(300, 900);
    assertThat(delay.getNanos()).isBetween(320 * MILLISECOND, 1000 * MILLISECOND / 3);
    recordAnswers(10_000, 1);
    assertThat(delay.getNanos()).isEqualTo(20 * MILLISECOND);
  }

  @Test
  void answersDelayedByOnePauseCountOnce() {
    for (int index = 0; index < 1000; index++) {
      delay.recordAnswer(500 * MILLISECOND, 500 * MILLISECOND + index);
    }
    assertThat(delay.getNanos()).isEqualTo(25 * MILLISECOND);
  }

  private void recordAnswers(int durationMillis, int latencyMillis) {
    for (int index = 0; index < durationMillis; index++) {
      nowNanos += MILLISECOND;
      delay.recordAnswer(latencyMillis * MILLISECOND, nowNanos);
    }
  }
}
