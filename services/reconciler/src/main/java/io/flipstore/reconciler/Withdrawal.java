package io.flipstore.reconciler;

import io.flipstore.reconciler.membership.Server;
import java.util.List;
import java.util.stream.Stream;

/**
 * The first routing revision of this term in which some versions are no longer served, and its
 * monotonic time. A server that lacks it may answer from them until its leases end.
 */
public record Withdrawal(long revision, long timeMillis) {
  /** Every server has it. */
  public static final Withdrawal NONE = new Withdrawal(0, Timing.DISTANT_PAST);

  /** Returns the members and the decommissioned servers that may still answer from the versions. */
  public List<String> getPendingServerIds(Cluster cluster) {
    EarlierLeases leases = cluster.earlierLeases;
    return Stream.concat(
            cluster.fleet.getServers().stream()
                .filter(server ->
                    isPending(
                        server,
                        cluster.nowMillis,
                        leases.hasUnknownLease(server)
                            ? Long.MAX_VALUE
                            : leases.getMaxLeaseMillis()))
                .map(server -> server.id),
            cluster.removedServers.getPendingIds(this))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether {@code server} may lack the revision while it holds a lease from before it. */
  public boolean isPending(Server server, long nowMillis, long maxLeaseMillis) {
    return isPending(
        server.getAcknowledgedRevision(), server.lastHeartbeatMillis, nowMillis, maxLeaseMillis);
  }

  boolean isPending(
      long routingRevision, long heartbeatMillis, long nowMillis, long maxLeaseMillis) {
    return routingRevision < revision
        && nowMillis - Math.min(heartbeatMillis, timeMillis) <= maxLeaseMillis;
  }
}
