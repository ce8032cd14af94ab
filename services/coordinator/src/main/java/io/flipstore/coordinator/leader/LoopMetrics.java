package io.flipstore.coordinator.leader;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;

/** The leader loop's load, over all terms of this process. Thread-safe. */
public final class LoopMetrics {
  private final Counter heartbeats;
  private final Histogram decisionSeconds;
  private final Histogram commitSeconds;

  public LoopMetrics(PrometheusRegistry registry) {
    heartbeats =
        Counter.builder()
            .name("flipstore_coordinator_heartbeats_total")
            .help("Heartbeats received as leader")
            .register(registry);
    decisionSeconds =
        createHistogram(registry, "decision", "Time to apply one batch of requests and one tick");
    commitSeconds = createHistogram(registry, "commit", "Time to commit one write to the quorum");
  }

  void countHeartbeat() {
    heartbeats.inc();
  }

  void recordDecision(long durationNanos) {
    decisionSeconds.observe(Unit.nanosToSeconds(durationNanos));
  }

  void recordCommit(long durationNanos) {
    commitSeconds.observe(Unit.nanosToSeconds(durationNanos));
  }

  private static Histogram createHistogram(PrometheusRegistry registry, String name, String help) {
    return Histogram.builder()
        .name("flipstore_coordinator_" + name + "_seconds")
        .help(help)
        .classicOnly()
        .classicUpperBounds(0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 2)
        .register(registry);
  }
}
