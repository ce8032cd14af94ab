package io.flipstore.reconciler;

import com.google.errorprone.annotations.FormatMethod;
import io.flipstore.control.status.ClusterEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;

/** The most recent events of one leadership term. */
final class EventLog {
  private static final int CAPACITY = 2_000;

  private final ReconcilerClock clock;
  private final Deque<ClusterEvent> events = new ArrayDeque<>();
  private long lastSequence;

  EventLog(ReconcilerClock clock) {
    this.clock = clock;
  }

  @FormatMethod
  void addInfo(String format, Object... arguments) {
    addEvent(false, String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  void addWarning(String format, Object... arguments) {
    addEvent(true, String.format(Locale.ROOT, format, arguments));
  }

  List<ClusterEvent> getEventsSince(long sequence) {
    return getNewestEvents(Math.max(0, lastSequence - sequence));
  }

  List<ClusterEvent> getNewestEvents(long count) {
    return List.copyOf(events.reversed().stream().limit(count).toList().reversed());
  }

  private void addEvent(boolean isWarning, String message) {
    if (events.size() == CAPACITY) {
      events.removeFirst();
    }
    events.addLast(new ClusterEvent(++lastSequence, clock.getEpochMillis(), isWarning, message));
  }
}
