package io.flipstore.server.canary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleWindowTest {
  private final SampleWindow window = new SampleWindow();

  @Test
  void samplesMoreKeysOnlyAfterAPauseInTheTraffic() {
    LongStream.range(0, 10).forEach(window::recordRound);
    assertThat(window.getKeyCount(32)).isEqualTo(32);

    LongStream.range(0, 5).forEach(_ -> window.recordRound(9));
    assertThat(window.getKeyCount(32)).isEqualTo(256);

    window.recordRound(1_009);
    assertThat(window.getKeyCount(32)).isEqualTo(32);
  }
}
