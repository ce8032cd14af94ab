package io.flipstore.reconciler.status;

import com.google.errorprone.annotations.FormatMethod;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.protocol.PrintableText;
import io.flipstore.reconciler.ReconcilerClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The most recent events. The newest of them are part of the durable state. */
public final class EventLog {
  private static final int CAPACITY = 2_000;
  private static final int DURABLE_COUNT = 200;
  private static final int MAX_MESSAGE_LENGTH = 2_000;

  private final ReconcilerClock clock;
  private final Deque<ClusterEvent> events = new ArrayDeque<>();
  private long lastSequence;
  private @Nullable List<ClusterEvent> cachedDurableEvents;

  public EventLog(ReconcilerClock clock, List<ClusterEvent> storedEvents) {
    this.clock = clock;
    events.addAll(storedEvents);
    lastSequence = storedEvents.isEmpty() ? 0 : storedEvents.getLast().sequence();
  }

  @FormatMethod
  public void addInfo(String format, Object... arguments) {
    addEvent(false, false, String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  public void addWarning(String format, Object... arguments) {
    addEvent(true, false, String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  public void addRecovery(String format, Object... arguments) {
    addEvent(false, true, String.format(Locale.ROOT, format, arguments));
  }

  public List<ClusterEvent> getEventsSince(long sequence) {
    return getNewestEvents(Math.max(0, lastSequence - sequence));
  }

  /** Returns the events to store and to show; the same object until one is added. */
  public List<ClusterEvent> getDurableEvents() {
    if (cachedDurableEvents == null) {
      cachedDurableEvents = getNewestEvents(DURABLE_COUNT);
    }
    return cachedDurableEvents;
  }

  private List<ClusterEvent> getNewestEvents(long count) {
    return List.copyOf(events.reversed().stream().limit(count).toList().reversed());
  }

  private void addEvent(boolean isWarning, boolean isRecovery, String message) {
    if (events.size() == CAPACITY) {
      events.removeFirst();
    }
    cachedDurableEvents = null;
    // A message may quote column names from a manifest.
    events.addLast(
        new ClusterEvent(
            ++lastSequence,
            clock.getEpochMillis(),
            isWarning,
            isRecovery,
            PrintableText.escapeControls(
                message.length() > MAX_MESSAGE_LENGTH
                    ? message.substring(0, MAX_MESSAGE_LENGTH) + "..."
                    : message)));
  }
}
