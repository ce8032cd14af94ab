package io.flipstore.coordinator.latency;

import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients' reports, merged by table and zone: totals since this process started, and the last
 * day's history. Servers send their reports to every coordinator, so each has its own copy. A
 * report counts in the window in which it arrives. Thread-safe.
 */
public final class LatencyStore {
  private static final long RECENT_ERROR_MILLIS = 300_000;

  /**
   * The present state of one table in one zone.
   *
   * @param window the last completed window, else the current one; null if neither has lookups
   * @param recentErrorCount the keys that failed in the last five minutes
   */
  public record ZoneSummary(
      String table, String zone, @Nullable LatencyPoint window, long recentErrorCount) {}

  private static final class Series {
    final LookupHistogram total = new LookupHistogram();
    final PointRing lastHour = new PointRing(Duration.ofHours(1));
    final PointRing lastDay = new PointRing(Duration.ofDays(1));
    LookupHistogram window = new LookupHistogram();
    long windowStartMillis;

    void advanceWindow(long nowMillis) {
      long startMillis = nowMillis - nowMillis % LatencyPoint.WINDOW_MILLIS;
      if (startMillis != windowStartMillis && window.getCallCount() > 0) {
        lastDay.mergePoint(
            LatencyPoint.fromHistogram(windowStartMillis, window), LatencyPoint::addWindow);
        window = new LookupHistogram();
      }
      windowStartMillis = startMillis;
    }

    void addCounts(LookupHistogram histogram, long nowMillis) {
      advanceWindow(nowMillis);
      total.addCounts(histogram);
      window.addCounts(histogram);
      lastHour.mergePoint(
          LatencyPoint.fromHistogram(windowStartMillis, window), LatencyPoint::selectMoreComplete);
    }
  }

  private final Map<String, Map<String, Series>> seriesByTable = new TreeMap<>();
  private final LongSupplier epochClock;

  /** {@code epochClock} returns epoch milliseconds. */
  public LatencyStore(LongSupplier epochClock) {
    this.epochClock = epochClock;
  }

  public long getEpochMillis() {
    return epochClock.getAsLong();
  }

  public synchronized void addReport(LookupReport report) {
    report
        .tables()
        .forEach((table, histogram) ->
            getSeries(table, report.zone()).addCounts(histogram, getEpochMillis()));
  }

  /** Returns a copy of the totals. */
  public synchronized Map<Labels, LookupHistogram> getTotals() {
    Map<Labels, LookupHistogram> totals = new HashMap<>();
    seriesByTable.forEach((table, zones) ->
        zones.forEach(
            (zone, series) -> series.total.addTo(totals, Labels.of("table", table, "zone", zone))));
    return totals;
  }

  public synchronized List<ZoneHistory> getHistory(String table) {
    long nowMillis = getEpochMillis();
    List<ZoneHistory> histories = new ArrayList<>();
    seriesByTable
        .getOrDefault(table, Map.of())
        .forEach((zone, series) -> {
          series.advanceWindow(nowMillis);
          histories.add(
              new ZoneHistory(
                  table,
                  zone,
                  series.lastHour.getPoints(nowMillis),
                  series.lastDay.getPoints(nowMillis)));
        });
    return histories;
  }

  public List<ZoneSummary> getSummaries() {
    return streamHistories().map(this::summarizeHistory).toList();
  }

  Stream<ZoneHistory> streamHistories() {
    return getTables().stream().flatMap(table -> getHistory(table).stream());
  }

  /** Fills gaps from a stored copy or from another coordinator's. Repeating it changes nothing. */
  synchronized void mergeHistory(ZoneHistory history) {
    Series series = getSeries(history.table(), history.zone());
    history
        .lastHour()
        .forEach(point -> series.lastHour.mergePoint(point, LatencyPoint::selectMoreComplete));
    series.advanceWindow(getEpochMillis());
    history
        .lastDay()
        .forEach(point -> series.lastDay.mergePoint(point, LatencyPoint::selectMoreComplete));
  }

  /** Deletes the tables that have had no lookup for a day. */
  synchronized void deleteIdleTables() {
    seriesByTable
        .keySet()
        .removeIf(table ->
            getHistory(table).stream()
                .allMatch(history -> history.lastHour().isEmpty() && history.lastDay().isEmpty()));
  }

  private synchronized List<String> getTables() {
    return List.copyOf(seriesByTable.keySet());
  }

  private Series getSeries(String table, String zone) {
    return seriesByTable
        .computeIfAbsent(table, _ -> new TreeMap<>())
        .computeIfAbsent(zone, _ -> new Series());
  }

  private ZoneSummary summarizeHistory(ZoneHistory history) {
    long nowMillis = getEpochMillis();
    return new ZoneSummary(
        history.table(),
        history.zone(),
        history.lastHour().stream()
            .filter(point -> nowMillis - point.startAtMillis() < 2 * LatencyPoint.WINDOW_MILLIS)
            .findFirst()
            .orElse(null),
        history.lastHour().stream()
            .filter(point -> nowMillis - point.startAtMillis() < RECENT_ERROR_MILLIS)
            .mapToLong(LatencyPoint::errorCount)
            .sum());
  }
}
