package io.flipstore.coordinator.traffic;

import io.flipstore.adminapi.heartbeat.TrafficReport;
import io.flipstore.adminapi.heartbeat.TrafficReport.CallerUsage;
import io.flipstore.adminapi.heartbeat.TrafficReport.HotKey;
import io.flipstore.adminapi.status.TopDimension;
import io.flipstore.adminapi.status.TopReport;
import io.flipstore.adminapi.status.TopReport.Row;
import io.flipstore.coordinator.traffic.Ranking.Rates;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The lookups that servers have reported to this leader in the last minute, and the shares of the
 * callers' rates. It exists only in memory, for one term, and runs outside the leader's loop.
 * Thread-safe.
 */
public final class FleetTraffic {
  private static final int MAX_ROW_COUNT = 100;

  /** Reports that were made before a purge may arrive for this long after it. */
  private static final long ERASURE_MILLIS = 5_000;

  private static final String FLEET = "";

  /** {@code latin1Key} has one character for each byte. */
  private record TableKey(String table, String latin1Key) {}

  private final LongSupplier clock;
  private final long startMillis;
  private final Ranking<String> totals = new Ranking<>();
  private final Ranking<String> callers = new Ranking<>();
  private final Ranking<String> refusals = new Ranking<>();
  private final Ranking<String> tables = new Ranking<>();
  private final Ranking<String> servers = new Ranking<>();
  private final Ranking<TableKey> keys = new Ranking<>();
  private final Map<String, RateBudget> budgets = new HashMap<>();
  private final Map<String, Long> erasureEndMillisByTable = new HashMap<>();
  private final Map<String, Long> heartbeatMillisByServer = new HashMap<>();
  private long expiryMillis;

  /** {@code clock} returns monotonic milliseconds. */
  public FleetTraffic(LongSupplier clock) {
    this.clock = clock;
    startMillis = clock.getAsLong();
  }

  /** Adds the report of an accepted heartbeat, and returns that server's shares by token name. */
  public synchronized Map<String, Double> exchangeReport(
      String serverId, @Nullable TrafficReport report) {
    long nowMillis = getTermMillis();
    heartbeatMillisByServer.put(serverId, nowMillis);
    if (nowMillis - expiryMillis >= 1000) {
      removeExpired(nowMillis);
    }
    if (report != null) {
      addReport(serverId, report, nowMillis);
    }
    Map<String, Double> shares = new HashMap<>();
    budgets.forEach((name, budget) -> {
      Double share = budget.findShare(serverId, heartbeatMillisByServer.size(), nowMillis);
      if (share != null) {
        shares.put(name, share);
      }
    });
    return shares;
  }

  /** Forgets the keys of {@code table}, for a purge, a drop or a suppression. */
  public synchronized void eraseKeys(String table) {
    keys.removeNames(key -> key.table().equals(table));
    erasureEndMillisByTable.put(table, getTermMillis() + ERASURE_MILLIS);
  }

  public synchronized TopReport getTop(TopDimension by) {
    long nowMillis = getTermMillis();
    List<Row> rows =
        switch (by) {
          case CALLER ->
              listRows(callers, name -> refusals.getRates(name, nowMillis).minuteRate(), nowMillis);
          case TABLE -> listRows(tables, _ -> 0, nowMillis);
          case SERVER -> listRows(servers, _ -> 0, nowMillis);
          case KEY ->
              keys.listBusiest(MAX_ROW_COUNT, nowMillis).stream()
                  .map(FleetTraffic::createKeyRow)
                  .toList();
        };
    Rates<String> total = totals.getRates(FLEET, nowMillis);
    return new TopReport(
        by,
        Math.min(MinuteCounter.SECOND_COUNT, Math.ceilDiv(nowMillis, 1000)),
        roundRate(total.minuteRate()),
        roundRate(total.recentRate()),
        rows);
  }

  private void addReport(String serverId, TrafficReport report, long nowMillis) {
    totals.addCount(FLEET, report.keyCount(), nowMillis);
    servers.addCount(serverId, report.keyCount(), nowMillis);
    report.tables().forEach((table, count) -> tables.addCount(table, count, nowMillis));
    for (CallerUsage usage : report.callers()) {
      callers.addCount(usage.name(), usage.keyCount(), nowMillis);
      refusals.addCount(usage.name(), usage.refusedCount(), nowMillis);
      if (usage.maxKeysPerSecond() > 0) {
        budgets
            .computeIfAbsent(usage.name(), _ -> new RateBudget(usage.maxKeysPerSecond(), nowMillis))
            .addUsage(serverId, usage, report.intervalMillis(), nowMillis);
      }
    }
    for (HotKey key : report.hotKeys()) {
      if (!erasureEndMillisByTable.containsKey(key.table())) {
        keys.addCount(
            new TableKey(key.table(), new String(key.key(), StandardCharsets.ISO_8859_1)),
            key.count(),
            nowMillis);
      }
    }
  }

  private void removeExpired(long nowMillis) {
    expiryMillis = nowMillis;
    keys.removeExpired(nowMillis);
    budgets.values().removeIf(budget -> budget.expireDemands(nowMillis));
    erasureEndMillisByTable.values().removeIf(endMillis -> endMillis <= nowMillis);
    heartbeatMillisByServer
        .values()
        .removeIf(millis -> nowMillis - millis > 1000L * MinuteCounter.SECOND_COUNT);
  }

  private long getTermMillis() {
    return clock.getAsLong() - startMillis;
  }

  private static List<Row> listRows(
      Ranking<String> ranking, ToDoubleFunction<String> refusedRate, long nowMillis) {
    return ranking.listBusiest(MAX_ROW_COUNT, nowMillis).stream()
        .map(rates ->
            new Row(
                rates.name(),
                null,
                null,
                roundRate(rates.minuteRate()),
                roundRate(rates.recentRate()),
                roundRate(refusedRate.applyAsDouble(rates.name()))))
        .toList();
  }

  private static Row createKeyRow(Rates<TableKey> rates) {
    byte[] key = rates.name().latin1Key().getBytes(StandardCharsets.ISO_8859_1);
    String text = new String(key, StandardCharsets.UTF_8);
    boolean isText = Arrays.equals(text.getBytes(StandardCharsets.UTF_8), key);
    return new Row(
        isText ? text : Base64.getEncoder().encodeToString(key),
        isText ? null : "base64",
        rates.name().table(),
        roundRate(rates.minuteRate()),
        roundRate(rates.recentRate()),
        0);
  }

  private static double roundRate(double rate) {
    return Math.rint(rate * 100) / 100;
  }
}
