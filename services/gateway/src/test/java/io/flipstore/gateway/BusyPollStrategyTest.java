package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BusyPollStrategyTest {
  private long nowNanos;
  private final SelectStrategy strategy =
      new BusyPollStrategy(Duration.ofNanos(100), () -> nowNanos);

  @Test
  void blocksOnlyWhenIdleForTheWholeDuration() throws Exception {
    assertThat(selectAt(0, 0)).isZero();
    assertThat(selectAt(99, 2)).isEqualTo(2);
    assertThat(selectAt(150, 0)).isZero();
    assertThat(selectAt(250, 0)).isEqualTo(SelectStrategy.SELECT);
    assertThat(selectAt(900, 0)).isZero();
    nowNanos = 2000;
    assertThat(strategy.calculateStrategy(() -> 0, true)).isZero();
  }

  private int selectAt(long timeNanos, int readyCount) throws Exception {
    nowNanos = timeNanos;
    return strategy.calculateStrategy(() -> readyCount, false);
  }
}
