package io.flipstore.reconciler.rollout;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;

/** Delays a flip while a server's disk is not known to carry the cache misses that would follow. */
final class CacheWarmUp {
  /** The limit for all zones together. The hottest keys are loaded first. */
  private static final long MAX_WAIT_MILLIS = 30_000;

  private static final long MAX_ROLLBACK_WAIT_MILLIS = 2_000;

  private CacheWarmUp() {}

  /**
   * Returns whether {@code zone}, which is otherwise ready to flip, must wait. Starts the limit.
   */
  static boolean delaysFlip(Cluster cluster, DatasetVersion version, Zone zone) {
    if (!isWarming(zone, version)) {
      return false;
    }
    if (version.cacheWaitStartMillis == null) {
      version.cacheWaitStartMillis = cluster.nowMillis;
      cluster.events.addInfo("Zone %s is warming its caches for %s", zone.name, version);
    }
    return cluster.nowMillis - version.cacheWaitStartMillis
            < (version.isExpedited() ? MAX_ROLLBACK_WAIT_MILLIS : MAX_WAIT_MILLIS)
        && cluster.nowMillis
            < LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.timing.downloadMarginMillis;
  }

  static boolean isWarming(Zone zone, DatasetVersion version) {
    return zone.getServers().stream().anyMatch(server -> isWarming(server, version));
  }

  private static boolean isWarming(Server server, DatasetVersion version) {
    return server.isServing()
        && version.getTableVersions().stream()
            .map(server.versionReports::get)
            .anyMatch(report -> report != null && report.isWarmingCache());
  }
}
