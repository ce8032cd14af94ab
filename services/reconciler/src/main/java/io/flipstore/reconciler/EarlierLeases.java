package io.flipstore.reconciler;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.ControlRecord;

/**
 * The leases that earlier leaders granted under a longer {@code swap.deadline}. They run until each
 * server has received this leader's leases in their place, or until their duration has passed.
 */
public final class EarlierLeases {
  private final Cluster cluster;

  /** Whether the previous leader stored no duration, so that only servers can report it. */
  private final boolean isDurationMissing;

  private long maxLeaseMillis;
  private boolean hasUnknownLeases;

  EarlierLeases(Cluster cluster, ControlRecord stored) {
    this.cluster = cluster;
    maxLeaseMillis = cluster.timing.leaseMillis;
    raiseLeaseDuration(stored.maxLeaseMillis());
    isDurationMissing = stored.maxLeaseMillis() == 0;
    hasUnknownLeases =
        stored.hasUnknownLeases() || (isDurationMissing && !cluster.fleet.getServers().isEmpty());
  }

  /**
   * Notes a lease in a server's first heartbeat. The state has no duration after a restore or a
   * leader of release 0.3.0.
   */
  public void recordLease(long remainingMillis) {
    hasUnknownLeases &= !isDurationMissing;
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

  /** Returns whether neither the state nor any server has shown how long the earlier leases are. */
  public boolean hasUnknownLeases() {
    return hasUnknownLeases;
  }

  /** Returns whether {@code server} may hold a lease of this or any earlier leader. */
  public boolean mayHoldLease(Server server) {
    return (hasUnknownLeases && server.heartbeat == null)
        || server.mayHoldLease(cluster.nowMillis, maxLeaseMillis);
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
    hasUnknownLeases = hasUnknownLeases && !hasEveryServerReported();
    if (mayBeRunning() && (cluster.nowMillis > getEndMillis() || hasEveryServerReported())) {

      maxLeaseMillis = cluster.timing.leaseMillis;
      cluster.events.addRecovery("The shortened swap.deadline now applies to new swaps");
    }
  }

  private boolean hasEveryServerReported() {
    long firstRevision = Routing.createRevision(Routing.getEpoch(cluster.revision), 0);
    return cluster.fleet.getServers().stream()
        .allMatch(server -> server.getAcknowledgedRevision() > firstRevision);
  }
}
