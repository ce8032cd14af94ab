package io.flipstore.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Simulated time. Actions run in time order, and in submission order within one millisecond. */
final class Scheduler {
  private record Event(long timeMillis, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMillis != other.timeMillis
          ? Long.compare(timeMillis, other.timeMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long sequence;
  private long nowMillis;

  long getNowMillis() {
    return nowMillis;
  }

  void scheduleOnce(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, sequence++, action));
  }

  void scheduleRepeatedly(LongSupplier delayMillis, Runnable action) {
    scheduleOnce(
        delayMillis.getAsLong(),
        () -> {
          action.run();
          scheduleRepeatedly(delayMillis, action);
        });
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.peek().timeMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }

  /** Returns whether {@code condition} became true within {@code timeoutMillis}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis, long pollIntervalMillis) {
    long endMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis >= endMillis) {
        return false;
      }
      runFor(pollIntervalMillis);
    }
    return true;
  }
}
