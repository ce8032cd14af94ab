package io.flipstore.benchmarks.runner;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What hosts used during an interval. Sums of usages are usages.
 *
 * @param threadTicks CPU time in ticks of 10 ms, by thread name without its numbers
 */
record HostUsage(Map<Counter, Long> counters, Map<String, Long> threadTicks) {
  enum Counter {
    /** The ticks of all cores, whatever their state. */
    TOTAL_TICKS,
    IDLE_TICKS,
    IOWAIT_TICKS,
    STEAL_TICKS,
    /** The ticks of the nodes, load processes and echo servers, ended threads included. */
    PROCESS_TICKS,
    RUNNER_TICKS,
    /** Packets sent and received on the interface that reaches the other hosts. */
    PACKETS,
    TCP_CONNECTS,
    TCP_ACCEPTS,
    TCP_RETRANSMITS,
    /** Datagrams that were dropped because a receive buffer was full. */
    UDP_DROPS
  }

  static HostUsage sumUsages(Collection<HostUsage> usages) {
    HostUsage sum = new HostUsage(new EnumMap<>(Counter.class), new TreeMap<>());
    for (HostUsage usage : usages) {
      usage.counters.forEach((counter, value) -> sum.counters.merge(counter, value, Long::sum));
      usage.threadTicks.forEach((name, ticks) -> sum.threadTicks.merge(name, ticks, Long::sum));
    }
    return sum;
  }

  long getCount(Counter counter) {
    return counters.getOrDefault(counter, 0L);
  }

  /** Returns {@code ticks} as a share of the time of all cores. */
  double toPercent(long ticks) {
    return 100.0 * ticks / Math.max(1, getCount(Counter.TOTAL_TICKS));
  }

  double getPercent(Counter counter) {
    return toPercent(getCount(counter));
  }
}
