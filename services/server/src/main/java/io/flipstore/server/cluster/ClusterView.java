package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.routing.ServerInfo;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the server last heard from the coordinators.
 *
 * @param confirmedAtNanos when the last answered heartbeat was sent; null if none was answered or
 *     the last one was rejected
 */
public record ClusterView(
    ServerAssignment assignment,
    LeaseTable leases,
    boolean usesTransferTurns,
    @Nullable Long confirmedAtNanos) {
  public static final ClusterView EMPTY =
      new ClusterView(ServerAssignment.EMPTY, LeaseTable.EMPTY, false, null);

  /** Longer than a coordinator failover. */
  public static final long MAX_AGE_NANOS = SECONDS.toNanos(15);

  /** Returns whether the coordinators have accepted this process as a member of the cluster. */
  public boolean isMember() {
    return confirmedAtNanos != null && assignment.getSelf() != null;
  }

  /** Returns the number of replica groups that share the transfer time of this zone. */
  public long countTransferGroups() {
    ServerInfo self = assignment.getSelf();
    if (self == null || !usesTransferTurns) {
      return 1;
    }
    return assignment.getRouting().servers().values().stream()
        .filter(server -> server.zone().equals(self.zone()))
        .mapToInt(ServerInfo::group)
        .distinct()
        .count();
  }

  /** Returns whether the view is recent enough to delete files and to take turns by. */
  public boolean isCurrent(long nowNanos) {
    return isMember() && nowNanos - Objects.requireNonNull(confirmedAtNanos) < MAX_AGE_NANOS;
  }
}
