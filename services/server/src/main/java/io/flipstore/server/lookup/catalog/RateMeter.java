package io.flipstore.server.lookup.catalog;

import java.util.concurrent.atomic.LongAdder;

/** A count of events with their recent rate. Thread-safe. */
public final class RateMeter {
  private static final double DECAY_SECONDS = 2;

  private final LongAdder count = new LongAdder();
  private long previousCount;
  private long previousNanos = System.nanoTime();
  private double eventsPerSecond;

  public void recordEvent() {
    count.increment();
  }

  public void recordEvents(long eventCount) {
    count.add(eventCount);
  }

  public long getCount() {
    return count.sum();
  }

  /** Returns an exponentially weighted mean. Events count as evenly spread between two calls. */
  public synchronized double measureEventsPerSecond() {
    long nowNanos = System.nanoTime();
    long currentCount = count.sum();
    double seconds = Math.max(1, nowNanos - previousNanos) / 1e9;
    double weight = -Math.expm1(-seconds / DECAY_SECONDS);
    eventsPerSecond += weight * ((currentCount - previousCount) / seconds - eventsPerSecond);
    previousCount = currentCount;
    previousNanos = nowNanos;
    return eventsPerSecond;
  }
}
