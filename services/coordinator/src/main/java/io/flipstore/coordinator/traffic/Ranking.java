package io.flipstore.coordinator.traffic;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The lookups of the last minute by name, in bounded memory. Times are milliseconds since the start
 * of the term. Not thread-safe.
 */
final class Ranking<N> {
  static final int MAX_NAME_COUNT = 4096;

  /** Five seconds, and the one that has begun. */
  private static final int RECENT_SECOND_COUNT = 6;

  /** The rates of one name, per second. */
  record Rates<N>(N name, double minuteRate, double recentRate) {
    /** A new cause ranks by its own rate at once, and one that has ended sinks over a minute. */
    double getScore() {
      return Math.max(minuteRate, recentRate);
    }
  }

  private final Map<N, MinuteCounter> counters = new HashMap<>();

  void addCount(N name, long count, long nowMillis) {
    if (count <= 0) {
      return;
    }
    if (counters.size() >= MAX_NAME_COUNT && !counters.containsKey(name)) {
      listBusiest(MAX_NAME_COUNT, nowMillis).stream()
          .skip(MAX_NAME_COUNT / 2)
          .forEach(rates -> counters.remove(rates.name()));
    }
    counters.computeIfAbsent(name, _ -> new MinuteCounter()).addCount(count, nowMillis / 1000);
  }

  Rates<N> getRates(N name, long nowMillis) {
    MinuteCounter counter = counters.get(name);
    return counter == null
        ? new Rates<>(name, 0, 0)
        : new Rates<>(
            name,
            computeRate(counter, MinuteCounter.SECOND_COUNT, nowMillis),
            computeRate(counter, RECENT_SECOND_COUNT, nowMillis));
  }

  List<Rates<N>> listBusiest(int maxCount, long nowMillis) {
    removeExpired(nowMillis);
    return counters.keySet().stream()
        .map(name -> getRates(name, nowMillis))
        .sorted(Comparator.<Rates<N>>comparingDouble(Rates::getScore).reversed())
        .limit(maxCount)
        .toList();
  }

  void removeNames(Predicate<N> filter) {
    counters.keySet().removeIf(filter);
  }

  void removeExpired(long nowMillis) {
    counters.values().removeIf(counter -> counter.isExpired(nowMillis / 1000));
  }

  private static double computeRate(MinuteCounter counter, int secondCount, long nowMillis) {
    long spanMillis = Math.clamp(nowMillis, 1000, (secondCount - 1) * 1000L + nowMillis % 1000);
    return counter.sumCounts(secondCount, nowMillis / 1000) * 1000 / (double) spanMillis;
  }
}
