package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.CanaryShare;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.Allocation;
import org.jspecify.annotations.Nullable;

/**
 * Divides the sample of a {@link CanaryCheck} among the servers. Its size follows from the evidence
 * that a verdict needs, and not from the number of servers.
 */
final class CanaryShares {
  /** The first sample of a replica group. An error rate of 2% gives it enough errors to fail. */
  private static final int GROUP_KEY_COUNT = 4096;

  /** How many of those are first looked up on other servers, if the verdict depends on them. */
  private static final int GROUP_REMOTE_KEY_COUNT = 256;

  /**
   * What a zone's check needs beyond its present results.
   *
   * @param growthFactor the multiple of its present keys that each server should report, or 0
   * @param needsRemoteKeys whether the verdict depends on the baseline's results for deferred keys
   */
  record Demand(double growthFactor, boolean needsRemoteKeys) {
    static final Demand NONE = new Demand(0, false);
  }

  private CanaryShares() {}

  /** Returns null unless the server compares {@code version} with an older one. */
  static @Nullable CanaryShare findShare(
      Cluster cluster, Version version, @Nullable Server server) {
    if (server == null || !isActivated(version) || !hasActivatedPredecessor(version)) {
      return null;
    }
    Allocation allocation = server.allocations.findAllocation(version.buildId);
    // A server that has just lost its last partition can still have a sample.
    double fraction =
        (double) (allocation == null ? 1 : allocation.getAssignedCount())
            / cluster.getPlacement(version).getPartitionCount();
    Demand demand = version.canaryDemandsByZone.getOrDefault(server.zone.name, Demand.NONE);
    double grownKeyCount = demand.growthFactor * countUsedKeys(server, version, demand);
    return new CanaryShare(
        (int) Math.ceil(Math.max(GROUP_KEY_COUNT * fraction, grownKeyCount)),
        demand.needsRemoteKeys
            ? (int) Math.ceil(Math.max(GROUP_REMOTE_KEY_COUNT * fraction, grownKeyCount))
            : 0);
  }

  /** Returns how many of the server's keys the evidence comes from. */
  private static long countUsedKeys(Server server, Version version, Demand demand) {
    VersionReport versionReport = server.versionReports.get(version);
    CanaryReport report = versionReport == null ? null : versionReport.canary();
    if (report == null) {
      return 0;
    }
    return demand.needsRemoteKeys ? report.keyCount() : report.countSampledKeys();
  }

  private static boolean hasActivatedPredecessor(Version version) {
    return version.table.getPlacedVersions().stream()
        .anyMatch(older -> older.number < version.number && isActivated(older));
  }

  private static boolean isActivated(Version version) {
    return version.getState() == VersionState.ACTIVE;
  }
}
