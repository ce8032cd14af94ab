package io.flipstore.coordinator.latency;

import io.flipstore.protocol.wire.LookupHistogram;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The lookups of one table from one zone. Counts may arrive in any order. Not thread-safe. */
final class LatencySeries {
  private static final Duration HOUR = Duration.ofHours(1);

  final LookupHistogram total = new LookupHistogram();
  final PointRing lastHour = new PointRing(HOUR);
  final PointRing lastDay = new PointRing(Duration.ofDays(1));

  /** The encoded histogram of each recent window, because percentiles cannot be added. */
  private final NavigableMap<Long, byte[]> histogramsByStart = new TreeMap<>();

  void addCounts(LookupHistogram counts, long timeMillis, long nowMillis) {
    total.addCounts(counts);
    long startMillis = lastHour.getIntervalStart(timeMillis);
    long hourStartMillis = nowMillis - HOUR.toMillis();
    histogramsByStart.headMap(hourStartMillis).clear();
    if (lastDay.getIntervalStart(timeMillis) <= hourStartMillis) {
      // lastHour no longer has all the windows from which this point of lastDay is computed.
      lastDay.mergePoint(LatencyPoint.fromHistogram(startMillis, counts), LatencyPoint::addWindow);
      return;
    }
    byte[] stored = histogramsByStart.get(startMillis);
    LookupHistogram window =
        stored == null ? new LookupHistogram() : LookupHistogram.fromBytes(stored);
    window.addCounts(counts);
    histogramsByStart.put(startMillis, window.toBytes());
    mergeWindow(LatencyPoint.fromHistogram(startMillis, window));
  }

  void mergeHistory(ZoneHistory history) {
    history.lastDay().forEach(point -> lastDay.mergePoint(point, LatencyPoint::selectMoreComplete));
    history.lastHour().forEach(this::mergeWindow);
  }

  private void mergeWindow(LatencyPoint window) {
    lastHour.mergePoint(window, LatencyPoint::selectMoreComplete);
    long startMillis = lastDay.getIntervalStart(window.startAtMillis());
    lastHour.getPoints(startMillis, startMillis + lastDay.intervalMillis - 1).stream()
        .reduce(LatencyPoint::addWindow)
        .ifPresent(point -> lastDay.mergePoint(point, LatencyPoint::selectMoreComplete));
  }
}
