package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostSampler.Gauge;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the windows whose latency says more about the harness than about Flipstore. */
final class Bottlenecks {
  private record Limit(Gauge gauge, double maximum, String description) {}

  private static final List<Limit> LIMITS =
      List.of(
          new Limit(Gauge.STEAL_PERCENT, 5, "steal time"),
          new Limit(Gauge.LOAD_CORES_PERCENT, 90, "generator cores saturated"),
          new Limit(Gauge.LOAD_THREAD_PERCENT, 90, "generator thread saturated"),
          new Limit(Gauge.DELAY_THREAD_PERCENT, 80, "delay line saturated"),
          new Limit(Gauge.DELAY_DROPPED_PACKETS, 0, "delay line saturated"),
          new Limit(Gauge.LINK_QUEUE_MILLIS, 20, "link queued"));

  private Bottlenecks() {}

  /** Returns the affected periods for each kind of bottleneck. */
  static Map<String, Set<String>> findBottlenecks(List<Result.Window> windows) {
    Map<String, Set<String>> periods = new TreeMap<>();
    for (Result.Window window : windows) {
      for (String description : describeWindow(window)) {
        periods.computeIfAbsent(description, _ -> new LinkedHashSet<>()).add(window.period());
      }
    }
    return periods;
  }

  private static List<String> describeWindow(Result.Window window) {
    List<String> descriptions = new ArrayList<>();
    for (Limit limit : LIMITS) {
      if (window.gauges().getOrDefault(limit.gauge(), 0.0) > limit.maximum()) {
        descriptions.add(limit.description());
      }
    }
    if (window.sendDelayP99Millis() > Math.max(0.2, window.totals().latencyMillis().p99() / 2)) {
      descriptions.add("generator sent late");
    }
    if (window.totals().errorCountsByType().containsKey("LoadGeneratorOverflow")) {
      descriptions.add("generator overflowed");
    }
    return descriptions;
  }
}
