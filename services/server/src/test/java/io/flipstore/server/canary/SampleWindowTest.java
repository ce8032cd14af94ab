package io.flipstore.server.canary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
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

  @Test
  void offsetsCoverARepeatedBatchAndStayWithinIt() {
    window.recordRound(0);
    window.recordRound(100);
    window.recordRound(100);
    Random random = new Random(1);

    assertThat(IntStream.range(0, 1_000).map(_ -> window.chooseSkippedCount(32, random)))
        .contains(0, 68)
        .allMatch(offset -> offset <= 68);
  }
}
