package io.flipstore.server.lookup.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayWindowTest {
  private final ReplayWindow window = new ReplayWindow();

  @ParameterizedTest
  @ValueSource(ints = {2, 70, 3000})
  void agreesWithASetOfAllCounters(int maxStep) {
    Random random = new Random(maxStep);
    Set<Long> accepted = new HashSet<>();
    long highest = 0;
    for (int count = 0; count < 100_000; count++) {
      long counter =
          random.nextInt(4) == 0
              ? highest + random.nextInt(maxStep)
              : highest - random.nextInt(ReplayWindow.SIZE + 100);
      boolean expected =
          counter > 0 && highest - counter < ReplayWindow.SIZE && accepted.add(counter);
      assertThat(window.acceptCounter(counter)).isEqualTo(expected);
      highest = Math.max(highest, counter);
    }
  }

  @Test
  void handlesTheExtremeCounters() {
    assertThat(window.acceptCounter(Long.MIN_VALUE)).isFalse();
    assertThat(window.acceptCounter(Long.MAX_VALUE)).isTrue();
    assertThat(window.acceptCounter(Long.MAX_VALUE)).isFalse();
    assertThat(window.acceptCounter(1)).isFalse();
  }
}
