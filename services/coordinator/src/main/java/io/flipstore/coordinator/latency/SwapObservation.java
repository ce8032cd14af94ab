package io.flipstore.coordinator.latency;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.WorstLatency;
import io.flipstore.protocol.wire.LookupHistogram;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures one table's swap in 10-second windows that start at its publish. Thread-safe. */
final class SwapObservation {
  private static final long BASELINE_MILLIS = 60_000;

  private final Map<String, LookupHistogram> windowsByZone = new HashMap<>();
  private final @Nullable WorstLatency before;
  private final long publishedAtMillis;
  private WorstWindows completed;
  private long windowStartMillis;

  /** Continues from {@code stored} if a previous leader has measured a part of the swap. */
  SwapObservation(
      List<ZoneHistory> histories,
      long publishedAtMillis,
      @Nullable SwapLatency stored,
      long nowMillis) {
    this.publishedAtMillis = publishedAtMillis;
    before = stored == null ? findBaseline(histories, publishedAtMillis) : stored.before();
    completed = new WorstWindows(stored == null ? null : stored.during());
    windowStartMillis = nowMillis;
  }

  boolean includesTime(long epochMillis) {
    return epochMillis >= publishedAtMillis;
  }

  synchronized void addCounts(String zone, LookupHistogram histogram) {
    histogram.addTo(windowsByZone, zone);
  }

  /**
   * Returns the result so far. The incomplete window counts only if it is the first or the swap
   * {@code isFinished}, so that the stored record of a long swap changes once per window at most.
   */
  synchronized SwapLatency computeLatency(long nowMillis, boolean isFinished) {
    WorstWindows all = completed.createCopy();
    windowsByZone.forEach((zone, histogram) ->
        all.addWindow(zone, LatencyPoint.fromHistogram(windowStartMillis, histogram)));
    if (!isFinished && nowMillis - windowStartMillis >= LatencyPoint.WINDOW_MILLIS) {
      completed = all;
      windowsByZone.clear();
      windowStartMillis = nowMillis;
    }
    return new SwapLatency(
        before, (isFinished || completed.findWorst() == null ? all : completed).findWorst());
  }

  /** Uses the incomplete window, whose percentiles vary more, only if there is no other. */
  private static @Nullable WorstLatency findBaseline(
      List<ZoneHistory> histories, long publishedAtMillis) {
    WorstLatency complete = findWorst(histories, publishedAtMillis - LatencyPoint.WINDOW_MILLIS);
    return complete != null ? complete : findWorst(histories, publishedAtMillis);
  }

  private static @Nullable WorstLatency findWorst(
      List<ZoneHistory> histories, long lastStartAtMillis) {
    WorstWindows windows = new WorstWindows(null);
    for (ZoneHistory history : histories) {
      history.lastHour().stream()
          .filter(point ->
              point.startAtMillis() <= lastStartAtMillis
                  && point.startAtMillis() > lastStartAtMillis - BASELINE_MILLIS)
          .forEach(point -> windows.addWindow(history.zone(), point));
    }
    return windows.findWorst();
  }
}
