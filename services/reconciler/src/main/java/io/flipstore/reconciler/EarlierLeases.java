package io.flipstore.reconciler;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.ControlRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The leases that earlier leaders granted under a longer {@code swap.deadline}. They run until each
 * server has received this leader's leases in their place, or until their duration has passed.
 */
public final class EarlierLeases {
  private final Cluster cluster;

  /** Whether the previous leader stored no duration, so that only servers can report it. */
  private final boolean isDurationMissing;

  /** The servers that may hold a lease whose duration neither the state nor a server has shown. */
  private final Set<String> unknownLeaseServerIds = new TreeSet<>();

  private long maxLeaseMillis;

  EarlierLeases(Cluster cluster, ControlRecord stored) {
    this.cluster = cluster;
    maxLeaseMillis = cluster.timing.leaseMillis;
    raiseLeaseDuration(stored.maxLeaseMillis());
    isDurationMissing = stored.maxLeaseMillis() == 0;
    unknownLeaseServerIds.addAll(stored.unknownLeaseServerIds());
    if (isDurationMissing) {
      cluster.fleet.getServers().forEach(server -> unknownLeaseServerIds.add(server.id));
    }
  }

  /**
   * Notes a lease in a server's first heartbeat. The state has no duration after a restore or a
   * leader of release 0.3.0.
   */
  public void recordLease(long remainingMillis) {
    if (isDurationMissing) {
      unknownLeaseServerIds.clear();
    }
    if (remainingMillis > maxLeaseMillis) {
      // Other servers may have renewed their leases a little later.
      raiseLeaseDuration(
          cluster.nowMillis
              - cluster.termStartMillis
              + remainingMillis
              + remainingMillis / 50
              + cluster.timing.serverTimeoutMillis);
    }
  }

  private void raiseLeaseDuration(long leaseMillis) {
    if (leaseMillis > maxLeaseMillis && !mayBeRunning()) {
      cluster.events.addWarning(
          "swap.deadline was shortened. It applies once every server has reported, or in %d s",
          leaseMillis / 1000);
    }
    maxLeaseMillis = Math.max(maxLeaseMillis, leaseMillis);
  }

  /** Returns the longest duration of a lease that a server may hold now. */
  public long getMaxLeaseMillis() {
    return maxLeaseMillis;
  }

  public boolean hasUnknownLease(Server server) {
    return unknownLeaseServerIds.contains(server.id);
  }

  List<String> getUnknownLeaseServerIds() {
    return List.copyOf(unknownLeaseServerIds);
  }

  public boolean mayBeRunning() {
    return maxLeaseMillis > cluster.timing.leaseMillis;
  }

  /** Returns when the last of them ends, or {@link Timing#DISTANT_PAST} if none is running. */
  public long getEndMillis() {
    return mayBeRunning() ? cluster.termStartMillis + maxLeaseMillis : Timing.DISTANT_PAST;
  }

  /** Returns when every lease that has been granted until now has ended. */
  public long getLatestExpiryMillis() {
    return Math.max(cluster.nowMillis + cluster.timing.leaseMillis, getEndMillis());
  }

  void forgetIfEnded() {
    unknownLeaseServerIds.removeIf(id -> {
      Server server = cluster.fleet.findServer(id);
      return server == null || hasReported(server);
    });
    if (mayBeRunning()
        && (cluster.nowMillis > getEndMillis()
            || (cluster.fleet.getServers().stream().allMatch(this::hasReported)
                && cluster.removedServers.getRoutingRevisions().allMatch(this::isOfThisLeader)))) {
      maxLeaseMillis = cluster.timing.leaseMillis;
      cluster.events.addRecovery("The shortened swap.deadline now applies to new swaps");
    }
  }

  private boolean hasReported(Server server) {
    return isOfThisLeader(server.getAcknowledgedRevision());
  }

  private boolean isOfThisLeader(long revision) {
    return revision > Routing.createRevision(Routing.getEpoch(cluster.revision), 0);
  }
}
