package io.flipstore.server;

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
record ClusterView(
    Assignment assignment,
    LeaseTable leases,
    boolean usesTransferTurns,
    @Nullable Long confirmedAtNanos) {
  static final ClusterView EMPTY = new ClusterView(Assignment.EMPTY, LeaseTable.EMPTY, false, null);

  /** Longer than a coordinator failover. */
  static final long MAX_AGE_NANOS = SECONDS.toNanos(15);

  /** Returns whether the coordinators have accepted this process as a member of the cluster. */
  boolean isMember() {
    return confirmedAtNanos != null && assignment.getSelf() != null;
  }

  /** Returns the number of replica groups that share the transfer time of this zone. */
  long countTransferGroups() {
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
  boolean isCurrent(long nowNanos) {
    return isMember() && nowNanos - Objects.requireNonNull(confirmedAtNanos) < MAX_AGE_NANOS;
  }
}
