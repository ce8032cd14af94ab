package io.flipstore.server.lookup.traffic;

import io.flipstore.adminapi.heartbeat.TrafficReport;
import io.flipstore.adminapi.heartbeat.TrafficReport.CallerUsage;
import io.flipstore.runtime.auth.TokenSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A server's lookups by caller, table and key, for heartbeats and metrics. Thread-safe. */
public final class TrafficAccounts {
  private static final int MAX_REPORTED_NAME_COUNT = 32;
  private static final int MAX_REPORTED_KEY_COUNT = 4;

  public final CallerRegistry callers;
  final HotKeySketch hotKeys = new HotKeySketch();

  /** Only tables of the catalog are counted, so clients cannot add names. */
  private final Map<String, LongAdder> tableCounters = new ConcurrentHashMap<>();

  private final Map<String, Long> reportedTableCounts = new HashMap<>();
  private long reportNanos;

  public TrafficAccounts(Supplier<TokenSet> tokenSource, long nowNanos) {
    callers = new CallerRegistry(tokenSource);
    reportNanos = nowNanos;
  }

  /** Returns the lookups since the previous call, or null if there were none. */
  public synchronized @Nullable TrafficReport drainReport(long nowNanos) {
    long intervalMillis = (nowNanos - reportNanos) / 1_000_000;
    reportNanos = nowNanos;
    List<CallerUsage> usages = drainCallers();
    if (usages.isEmpty()) {
      return null;
    }
    long keyCount = usages.stream().mapToLong(CallerUsage::keyCount).sum();
    usages.sort(Comparator.comparingLong(CallerUsage::keyCount).reversed());
    usages
        .subList(Math.min(usages.size(), MAX_REPORTED_NAME_COUNT), usages.size())
        .removeIf(usage -> usage.maxKeysPerSecond() == 0);
    return new TrafficReport(
        intervalMillis,
        keyCount,
        usages,
        drainTables(),
        hotKeys.drainKeys(MAX_REPORTED_KEY_COUNT, keyCount));
  }

  /** Returns each caller's lookups since the start, including refused ones. */
  public Map<String, Long> getCallerTotals() {
    return sumCallers(caller -> caller.keyCount.sum());
  }

  public Map<String, Long> getRefusedTotals() {
    return sumCallers(caller -> caller.refusedCount.sum());
  }

  public Map<String, Long> getTableTotals() {
    Map<String, Long> totals = new HashMap<>();
    tableCounters.forEach((table, counter) -> totals.put(table, counter.sum()));
    return totals;
  }

  LongAdder getTableCounter(String table) {
    LongAdder counter = tableCounters.get(table);
    return counter != null ? counter : tableCounters.computeIfAbsent(table, _ -> new LongAdder());
  }

  private Map<String, Long> sumCallers(ToLongFunction<Caller> counter) {
    return callers.getCallers().stream()
        .collect(Collectors.toMap(caller -> caller.name, counter::applyAsLong));
  }

  private List<CallerUsage> drainCallers() {
    List<CallerUsage> usages = new ArrayList<>();
    for (Caller caller : callers.getCallers()) {
      long keyCount = caller.keyCount.sum() - caller.reportedKeyCount;
      if (keyCount > 0) {
        // A refusal is counted before its run of lookups is.
        long refusedCount =
            Math.min(keyCount, caller.refusedCount.sum() - caller.reportedRefusedCount);
        caller.reportedKeyCount += keyCount;
        caller.reportedRefusedCount += refusedCount;
        usages.add(
            new CallerUsage(caller.name, keyCount, refusedCount, caller.getMaxKeysPerSecond()));
      }
    }
    return usages;
  }

  private Map<String, Long> drainTables() {
    Map<String, Long> counts = getTableTotals();
    counts.replaceAll((table, total) ->
        total - Objects.requireNonNullElse(reportedTableCounts.put(table, total), 0L));
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_REPORTED_NAME_COUNT)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
