package io.flipstore.coordinator.leader;

import io.flipstore.reconciler.ReconcilerClock;
import java.util.concurrent.TimeUnit;

/** The JVM's clocks. */
final class SystemClock implements ReconcilerClock {
  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }
}
