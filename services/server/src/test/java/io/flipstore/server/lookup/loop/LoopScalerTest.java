package io.flipstore.server.lookup.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopScalerTest {
  private long nowNanos;
  private final LoopScaler scaler = new LoopScaler(8, nowNanos);
  private final LoopLoad load = new LoopLoad(() -> scaler.recordSaturation(nowNanos), _ -> {});

  @Test
  void shortCyclesAndSinglePausesKeepOneLoop() {
    for (int pause = 0; pause < 100; pause++) {
      runCycles(100, 100);
      runCycles(1, 50_000);
    }
    assertThat(scaler.getActiveCount()).isEqualTo(1);
  }

  @Test
  void saturationAddsLoopsWithinMillisecondsAndLowLoadRemovesThemLater() {
    runCycles(12, 500);
    assertThat(scaler.getActiveCount()).isEqualTo(4);
    runCycles(40, 500);
    assertThat(scaler.getActiveCount()).isEqualTo(8);

    scaler.recordLoad(0, nowNanos + MILLISECONDS.toNanos(250));
    assertThat(scaler.getActiveCount()).isEqualTo(8);
    scaler.recordLoad(1.9, nowNanos + MILLISECONDS.toNanos(500));
    assertThat(scaler.getActiveCount()).isEqualTo(3);
    scaler.recordLoad(0, nowNanos + MILLISECONDS.toNanos(750));
    assertThat(scaler.getActiveCount()).isEqualTo(1);
  }

  @Test
  void loadThatSaturatesFewerLoopsIsMovedBackEverLessOften() {
    int shrinkCount = 0;
    for (; nowNanos < MILLISECONDS.toNanos(100_000); nowNanos += MILLISECONDS.toNanos(250)) {
      scaler.recordLoad(0.8, nowNanos);
      if (scaler.getActiveCount() == 1) {
        shrinkCount++;
        runCycles(12, 500);
      }
    }
    assertThat(shrinkCount).isBetween(8, 10);
  }

  private void runCycles(int count, long cycleMicros) {
    for (int cycle = 0; cycle < count; cycle++) {
      nowNanos += cycleMicros * 1000;
      load.recordCycle(0, cycleMicros * 1000);
    }
  }
}
