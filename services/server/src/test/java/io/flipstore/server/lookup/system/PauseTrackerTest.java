package io.flipstore.server.lookup.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseTrackerTest {
  private long monotonicNanos;
  private long wallMillis = 1_800_000_000_000L;

  @Test
  void countsForwardStepsOfTheWallClockEvenAfterBackwardOnes() {
    PauseTracker clock = new PauseTracker(() -> monotonicNanos, () -> wallMillis);
    monotonicNanos += SECONDS.toNanos(5);
    wallMillis += SECONDS.toMillis(5);
    assertThat(clock.readNanos()).isEqualTo(SECONDS.toNanos(5));
    wallMillis -= SECONDS.toMillis(7200);
    assertThat(clock.readNanos()).isEqualTo(SECONDS.toNanos(5));
    wallMillis += SECONDS.toMillis(3600);
    assertThat(clock.readNanos()).isEqualTo(SECONDS.toNanos(3605));
    assertThat(clock.readNanos()).isEqualTo(SECONDS.toNanos(3605));
  }
}
