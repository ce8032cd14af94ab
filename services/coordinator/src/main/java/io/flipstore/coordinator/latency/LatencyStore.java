package io.flipstore.coordinator.latency;

import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients' reports, merged by table and zone: totals since this process started, and the last
 * day's history. Servers send their reports to every coordinator, so each has its own copy. A
 * report counts in the window in which its last call ended. Thread-safe.
 */
public final class LatencyStore {
  private static final long RECENT_ERROR_MILLIS = 300_000;

  /** About five minutes of batches from the 12 collecting servers of three zones. */
  private static final int MAX_BATCH_ID_COUNT = 16_384;

  /**
   * The present state of one table in one zone.
   *
   * @param window the last completed window, else the current one; null if neither has lookups
   * @param recentErrorCount the keys that failed in the last five minutes
   * @param dayErrorCount the keys that failed in the last day
   * @param lastFailure the latest point with a failed key
   * @param slowest the point of the last day with the highest p99, among those with enough calls
   */
  public record ZoneSummary(
      String table,
      String zone,
      @Nullable LatencyPoint window,
      long recentErrorCount,
      long dayErrorCount,
      @Nullable LatencyPoint lastFailure,
      @Nullable LatencyPoint slowest) {}

  private final SequencedSet<Long> batchIds = new LinkedHashSet<>();
  private final Map<String, Map<String, LatencySeries>> seriesByTable = new TreeMap<>();
  private final LongSupplier epochClock;

  /** {@code epochClock} returns epoch milliseconds. */
  public LatencyStore(LongSupplier epochClock) {
    this.epochClock = epochClock;
  }

  public long getEpochMillis() {
    return epochClock.getAsLong();
  }

  /** Returns false if a recent batch had {@code id}, as after a timeout and a retry. */
  public synchronized boolean recordBatchId(long id) {
    if (batchIds.size() > MAX_BATCH_ID_COUNT) {
      batchIds.removeFirst();
    }
    return batchIds.add(id);
  }

  /** The age of {@code report} counts back from the epoch time {@code sentAtMillis}. */
  public synchronized void addReport(LookupReport report, long sentAtMillis) {
    long nowMillis = getEpochMillis();
    long timeMillis = Math.min(sentAtMillis, nowMillis) - report.ageMillis();
    report
        .tables()
        .forEach((table, counts) ->
            getSeries(table, report.zone()).addCounts(counts, timeMillis, nowMillis));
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
        .forEach((zone, series) ->
            histories.add(
                new ZoneHistory(
                    table,
                    zone,
                    series.lastHour.getPoints(nowMillis),
                    series.lastDay.getPoints(nowMillis))));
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
    getSeries(history.table(), history.zone()).mergeHistory(history);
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

  private LatencySeries getSeries(String table, String zone) {
    return seriesByTable
        .computeIfAbsent(table, _ -> new TreeMap<>())
        .computeIfAbsent(zone, _ -> new LatencySeries());
  }

  /** Uses the points of the last day only where the finer ones of the last hour do not reach. */
  private Optional<LatencyPoint> findSlowest(ZoneHistory history) {
    long hourStartMillis = getEpochMillis() - TimeUnit.HOURS.toMillis(1);
    return Stream.concat(
            history.lastHour().stream(),
            history.lastDay().stream().filter(point -> point.startAtMillis() < hourStartMillis))
        .filter(point -> point.callCount() >= WorstWindows.MIN_CALL_COUNT)
        .max(Comparator.comparingInt(LatencyPoint::p99Micros));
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
            .sum(),
        history.lastDay().stream().mapToLong(LatencyPoint::errorCount).sum(),
        Stream.concat(history.lastHour().reversed().stream(), history.lastDay().reversed().stream())
            .filter(point -> point.errorCount() > 0)
            .findFirst()
            .orElse(null),
        findSlowest(history).orElse(null));
  }
}
