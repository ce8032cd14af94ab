package io.flipstore.server.lookup.request;

import io.flipstore.server.lookup.datagram.BacklogDetector;
import java.util.function.LongSupplier;

/**
 * Detects that an event loop has too little CPU time for its connections. Confined to that loop.
 *
 * <p>A connection's lookups have no arrival time. But each cycle of the loop reads all ready
 * connections, so its duration is the wait of the lookups that arrive meanwhile. The backlog ends
 * when the loop finds no lookup, or has waited for one. See journal/cpu-overload.md.
 */
public final class ConnectionBacklog {
  /** A loop that waited for this share of the next cycle's duration has spare capacity. */
  private static final double MAX_IDLE_RATIO = 0.25;

  private final BacklogDetector detector = new BacklogDetector();
  private final LongSupplier clock;
  private int cycleLookupCount;
  private long cycleStartNanos;
  private long previousCycleEndNanos;

  ConnectionBacklog(LongSupplier clock) {
    this.clock = clock;
  }

  double getLoadShare(long nowNanos) {
    return detector.getLoadShare(nowNanos);
  }

  /** Records lookups that were read from a connection at {@code nowNanos}. */
  void recordLookups(int lookupCount, long nowNanos) {
    if (cycleLookupCount == 0) {
      cycleStartNanos = nowNanos;
    }
    cycleLookupCount += lookupCount;
  }

  /** The event loop calls it before it polls its sockets. */
  public void finishCycle() {
    if (cycleLookupCount == 0) {
      detector.endBacklog();
      return;
    }
    long nowNanos = clock.getAsLong();
    long durationNanos = nowNanos - cycleStartNanos;
    if (cycleStartNanos - previousCycleEndNanos > MAX_IDLE_RATIO * durationNanos) {
      detector.endBacklog();
    }
    detector.recordWait(durationNanos, cycleLookupCount, nowNanos);
    cycleLookupCount = 0;
    previousCycleEndNanos = nowNanos;
  }
}
