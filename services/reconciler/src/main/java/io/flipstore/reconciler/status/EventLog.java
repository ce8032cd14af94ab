package io.flipstore.reconciler.status;

import com.google.errorprone.annotations.FormatMethod;
import io.flipstore.control.status.ClusterEvent;
import io.flipstore.protocol.PrintableText;
import io.flipstore.reconciler.ReconcilerClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;

/** The most recent events of one leadership term. */
public final class EventLog {
  private static final int CAPACITY = 2_000;

  private final ReconcilerClock clock;
  private final Deque<ClusterEvent> events = new ArrayDeque<>();
  private long lastSequence;

  public EventLog(ReconcilerClock clock) {
    this.clock = clock;
  }

  @FormatMethod
  public void addInfo(String format, Object... arguments) {
    addEvent(false, String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  public void addWarning(String format, Object... arguments) {
    addEvent(true, String.format(Locale.ROOT, format, arguments));
  }

  public List<ClusterEvent> getEventsSince(long sequence) {
    return getNewestEvents(Math.max(0, lastSequence - sequence));
  }

  List<ClusterEvent> getNewestEvents(long count) {
    return List.copyOf(events.reversed().stream().limit(count).toList().reversed());
  }

  private void addEvent(boolean isWarning, String message) {
    if (events.size() == CAPACITY) {
      events.removeFirst();
    }
    // A message may quote column names from a manifest.
    events.addLast(
        new ClusterEvent(
            ++lastSequence,
            clock.getEpochMillis(),
            isWarning,
            PrintableText.escapeControls(message)));
  }
}
