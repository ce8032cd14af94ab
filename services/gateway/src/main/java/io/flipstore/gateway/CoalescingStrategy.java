package io.flipstore.gateway;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes a busy event loop poll once per interval, as a network card moderates its interrupts. The
 * events of an interval then share one wake-up, and its lookups share datagrams. A loop with few
 * events blocks as usual, since a delay would save it nothing.
 */
final class CoalescingStrategy implements SelectStrategy {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MIN_EVENTS_PER_INTERVAL = 2;

  private final long intervalNanos;
  private final LongSupplier nanoClock;
  private final LongConsumer sleeper;
  private long windowStartNanos;
  private long lastPollNanos;
  private long eventCount;
  private boolean isBusy;

  CoalescingStrategy(Duration interval, LongSupplier nanoClock, LongConsumer sleeper) {
    intervalNanos = interval.toNanos();
    this.nanoClock = nanoClock;
    this.sleeper = sleeper;
    windowStartNanos = nanoClock.getAsLong();
  }

  @Override
  public int calculateStrategy(IntSupplier pollReadyCount, boolean hasTasks) throws Exception {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      isBusy =
          eventCount * intervalNanos >= MIN_EVENTS_PER_INTERVAL * (nowNanos - windowStartNanos);
      windowStartNanos = nowNanos;
      eventCount = 0;
    }
    if (!isBusy && !hasTasks) {
      eventCount++; // Each wake-up has at least one.
      return SELECT;
    }
    long remainingNanos = lastPollNanos + intervalNanos - nowNanos;
    if (!hasTasks && remainingNanos > 0) {
      sleeper.accept(remainingNanos);
      nowNanos += remainingNanos;
    }
    lastPollNanos = nowNanos;
    int readyCount = pollReadyCount.get();
    eventCount += readyCount;
    return readyCount;
  }
}
