package io.flipstore.server.lookup.catalog;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** A count of events with their recent rate. Thread-safe. */
public final class RateMeter {
  private static final double DECAY_SECONDS = 2;

  /** Shorter than the time from a zone's flip to the retirement of its previous version. */
  private static final double ONSET_DECAY_SECONDS = 0.2;

  private final LongAdder count = new LongAdder();
  private final LongSupplier nanoClock;
  private long previousCount;
  private long previousNanos;
  private double eventsPerSecond;
  private double onsetEventsPerSecond;

  public RateMeter() {
    this(System::nanoTime);
  }

  RateMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    previousNanos = nanoClock.getAsLong();
  }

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
    long nowNanos = nanoClock.getAsLong();
    long currentCount = count.sum();
    double seconds = Math.max(1, nowNanos - previousNanos) / 1e9;
    double rate = (currentCount - previousCount) / seconds;
    eventsPerSecond += -Math.expm1(-seconds / DECAY_SECONDS) * (rate - eventsPerSecond);
    onsetEventsPerSecond +=
        -Math.expm1(-seconds / ONSET_DECAY_SECONDS) * (rate - onsetEventsPerSecond);
    previousCount = currentCount;
    previousNanos = nowNanos;
    return eventsPerSecond;
  }

  /** Like {@link #measureEventsPerSecond}, but follows a rising rate ten times as fast. */
  synchronized double measurePeakEventsPerSecond() {
    double meanEventsPerSecond = measureEventsPerSecond();
    return Math.max(meanEventsPerSecond, onsetEventsPerSecond);
  }
}
