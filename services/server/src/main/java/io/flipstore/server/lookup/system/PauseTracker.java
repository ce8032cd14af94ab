package io.flipstore.server.lookup.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Adds to a monotonic clock the time for which a hypervisor stopped it. Such a pause shows only as
 * a forward step of the wall clock, when the guest's time is corrected. A wrong forward step ends
 * leases early, which is safe, and a backward step has no effect. Thread-safe.
 */
final class PauseTracker {
  /** Far below the margin between a lease and its deadline. */
  private static final long MIN_STEP_NANOS = MILLISECONDS.toNanos(250);

  /** {@code skewNanos} is the wall clock minus the monotonic clock. */
  private record Offsets(long skewNanos, long pausedNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private volatile Offsets offsets;

  PauseTracker(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    offsets = new Offsets(measureSkewNanos(), 0);
  }

  long readNanos() {
    Offsets current = offsets;
    long nowNanos = monotonicNanos.getAsLong();
    if (Math.abs(readWallNanos() - nowNanos - current.skewNanos()) > MIN_STEP_NANOS) {
      current = updateOffsets();
    }
    return nowNanos + current.pausedNanos();
  }

  private synchronized Offsets updateOffsets() {
    long skewNanos = measureSkewNanos();
    Offsets previous = offsets;
    offsets =
        new Offsets(
            skewNanos, previous.pausedNanos() + Math.max(0, skewNanos - previous.skewNanos()));
    return offsets;
  }

  /** Repeats if the thread was descheduled between the two clocks, which would look like a step. */
  private long measureSkewNanos() {
    while (true) {
      long startNanos = monotonicNanos.getAsLong();
      long wallNanos = readWallNanos();
      if (monotonicNanos.getAsLong() - startNanos < MIN_STEP_NANOS / 10) {
        return wallNanos - startNanos;
      }
    }
  }

  private long readWallNanos() {
    return wallMillis.getAsLong() * 1_000_000;
  }
}
