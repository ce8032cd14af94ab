package io.flipstore.server.canary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleWindowTest {
  private final SampleWindow window = new SampleWindow();

  @Test
  void samplesMoreKeysOnlyAfterAPauseInTheTraffic() {
    LongStream.range(0, 10).forEach(round -> window.recordRound(5 * round));
    assertThat(window.getKeyCount(32)).isEqualTo(32);

    LongStream.range(0, 5).forEach(_ -> window.recordRound(45));
    assertThat(window.getKeyCount(32)).isEqualTo(256);

    window.recordRound(1_009);
    assertThat(window.getKeyCount(32)).isEqualTo(32);
  }

  @Test
  void samplesMoreKeysBesideHealthChecks() {
    for (int round = 0; round < 100; round++) {
      window.recordRound(round / 2 + round / 20 * 10);
      if (round >= 10) {
        assertThat(window.getKeyCount(32)).as("round %d", round).isEqualTo(256);
      }
    }
  }
}
