package io.flipstore.server.lookup.loop;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The load of one event loop. A loop that is never idle may still have half of its capacity left,
 * because larger batches cost less per lookup. So saturation is a series of long cycles.
 */
public final class LoopLoad {
  private static final long LONG_CYCLE_NANOS = 250_000;

  /** Longer cycles count as this long, so that one pause is not taken for saturation. */
  private static final long MAX_COUNTED_CYCLE_NANOS = 1_000_000;

  private static final long SATURATION_NANOS = 6_000_000;

  private final AtomicLong busyNanos = new AtomicLong();
  private final Runnable saturationListener;
  private final LongConsumer taskTimeListener;
  private long longCycleNanos;

  /** {@code taskTimeListener} gets the nanoseconds for which tasks kept the loop from its I/O. */
  public LoopLoad(Runnable saturationListener, LongConsumer taskTimeListener) {
    this.saturationListener = saturationListener;
    this.taskTimeListener = taskTimeListener;
  }

  /** Records the busy time of one cycle. Confined to the event loop. */
  void recordCycle(long taskNanos, long ioNanos) {
    long cycleNanos = taskNanos + ioNanos;
    busyNanos.addAndGet(cycleNanos);
    if (taskNanos > 0) {
      taskTimeListener.accept(taskNanos);
    }
    // Even a saturated loop has single short cycles, while it waits for the disk.
    longCycleNanos =
        cycleNanos < LONG_CYCLE_NANOS
            ? Math.max(0, longCycleNanos - LONG_CYCLE_NANOS)
            : Math.min(
                SATURATION_NANOS, longCycleNanos + Math.min(cycleNanos, MAX_COUNTED_CYCLE_NANOS));
    if (longCycleNanos == SATURATION_NANOS) {
      saturationListener.run();
    }
  }

  /** Returns whether the loop is at least halfway to saturation. Confined to the event loop. */
  boolean isNearSaturation() {
    return longCycleNanos >= SATURATION_NANOS / 2;
  }

  /** Returns the busy time since the last call. Thread-safe. */
  public long takeBusyNanos() {
    return busyNanos.getAndSet(0);
  }
}
