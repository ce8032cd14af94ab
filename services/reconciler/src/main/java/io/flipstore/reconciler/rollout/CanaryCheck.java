package io.flipstore.reconciler.rollout;

import io.flipstore.control.status.TablePolicy;
import io.flipstore.reconciler.Cluster;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Compares the traffic of a newly activated version with that of the version it replaces. */
final class CanaryCheck {
  /** Fewer errors, or fewer expected hits, than this can be chance or one damaged file. */
  private static final int MIN_EVENT_COUNT = 50;

  private final Cluster cluster;
  private final Version previous;
  private final Version version;
  private final TablePolicy policy;

  CanaryCheck(Cluster cluster, Version previous, Version version) {
    this.cluster = cluster;
    this.previous = previous;
    this.version = version;
    policy = version.table.getPolicy();
  }

  /** Returns whether a flipped zone will see enough lookups within the soak time to judge them. */
  boolean hasEnoughTraffic() {
    return getFlippedZones().stream()
        .anyMatch(zone -> {
          double lookupsPerMilli =
              previous.getTraffic(zone).getLookupsPerMilli(cluster.nowMillis)
                  + version.getTraffic(zone).getLookupsPerMilli(cluster.nowMillis);
          return lookupsPerMilli * policy.soakMillis() >= policy.minLookupCount();
        });
  }

  /** Returns why the version must be rolled back, or null if nothing shows that. */
  @Nullable String findFailure() {
    for (String zone : getFlippedZones()) {
      Traffic traffic = version.getTraffic(zone);
      if (traffic.getLookupCount() < policy.minLookupCount()) {
        continue;
      }
      Traffic baseline = getBaseline(zone);
      if (traffic.getErrorCount() >= MIN_EVENT_COUNT
          && traffic.getErrorRate() > baseline.getErrorRate() + policy.maxErrorRateIncrease()) {
        return describeChange(
            "error rate rose", zone, baseline.getErrorRate(), traffic.getErrorRate());
      }
      // A forced publish is known to differ in size or columns, so its hit rate may differ too.
      if (!version.publication.isForced() && hasHitRateCollapsed(baseline, traffic)) {
        return describeChange("hit rate fell", zone, baseline.getHitRate(), traffic.getHitRate());
      }
    }
    return null;
  }

  private boolean hasHitRateCollapsed(Traffic baseline, Traffic traffic) {
    long sampleCount =
        Math.min(baseline.getLookupCount(), traffic.getLookupCount() - traffic.getErrorCount());
    return sampleCount >= policy.minLookupCount()
        && sampleCount * baseline.getHitRate() >= MIN_EVENT_COUNT
        && traffic.getHitRate() < baseline.getHitRate() * policy.minHitRateRatio();
  }

  /** Prefers the same zone; a leader elected after the flip has seen only the other zones. */
  private Traffic getBaseline(String zone) {
    Traffic baseline = previous.getTraffic(zone);
    return baseline.getLookupCount() >= policy.minLookupCount()
        ? baseline
        : cluster.fleet.getZoneNames().stream()
            .map(previous::getTraffic)
            .max(Comparator.comparingLong(Traffic::getLookupCount))
            .orElse(baseline);
  }

  private List<String> getFlippedZones() {
    return cluster.fleet.getZones().stream()
        .filter(zone -> version.table.isActiveIn(version, zone))
        .map(zone -> zone.name)
        .toList();
  }

  private String describeChange(String change, String zone, double before, double after) {
    return String.format(
        Locale.ROOT,
        "the %s from %.1f%% to %.1f%% over %d lookups in zone %s",
        change,
        100 * before,
        100 * after,
        version.getTraffic(zone).getLookupCount(),
        zone);
  }
}
