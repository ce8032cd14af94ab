package io.flipstore.reconciler.rollout;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.placement.Placement;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects when downloads add no coverage. Downloaded bytes do not show that, because moves of
 * intact partitions continue while a corrupt one fails on one server after another.
 */
final class CoverageProgress {
  private static final long INTERVAL_MILLIS = 1_000;

  private final Cluster cluster;
  private Map<BuildId, Integer> maxCoveredCounts = Map.of();
  private long lastRunMillis = Timing.DISTANT_PAST;
  private long lastProgressMillis;

  CoverageProgress(Cluster cluster) {
    this.cluster = cluster;
    lastProgressMillis = cluster.termStartMillis;
  }

  /** Call it in each tick before {@link #getStallMillis}. */
  void measureCoverage() {
    if (cluster.nowMillis - lastRunMillis >= INTERVAL_MILLIS) {
      Map<BuildId, Integer> counts = new HashMap<>();
      for (Placement placement : cluster.placements.values()) {
        int count =
            cluster.fleet.getZones().stream()
                .mapToInt(zone -> new Coverage(placement, zone).countCoveredPartitions())
                .sum();
        int previousCount = maxCoveredCounts.getOrDefault(placement.buildId, 0);
        if (count > previousCount) {
          lastProgressMillis = cluster.nowMillis;
        }
        counts.put(placement.buildId, Math.max(count, previousCount));
      }
      maxCoveredCounts = counts;
      lastRunMillis = cluster.nowMillis;
    }
    if (cluster.bucketProblem != null) {
      lastProgressMillis = cluster.nowMillis;
    }
  }

  /**
   * Returns for how long no build has gained a partition in any zone, although the bucket was up.
   */
  long getStallMillis() {
    return cluster.nowMillis - lastProgressMillis;
  }
}
