package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.server.cluster.ServerAssignment.AssignedVersion;
import io.flipstore.server.storage.Inventory;
import java.util.List;

/** Decides when a rolling restart may go on to the next server. Thread-safe for one updater. */
final class Readiness {
  /** One heartbeat for the routing to reach clients, and one period of their reconnect backoff. */
  private static final long REJOIN_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long NEVER = Long.MAX_VALUE;

  private volatile long readyAtNanos = NEVER;

  /** Notes the first time that the server has caught up. Later repair work does not undo that. */
  void updateProgress(ServerAssignment assignment, Inventory inventory, long nowNanos) {
    ServerInfo self = assignment.getSelf();
    if (readyAtNanos != NEVER || self == null || self.state() == ServerState.UNAVAILABLE) {
      return;
    }
    List<AssignedVersion> versions = assignment.getActiveVersions();
    if (versions.stream().allMatch(version -> holdsAllPartitions(inventory, version))) {
      readyAtNanos = versions.isEmpty() ? nowNanos : nowNanos + REJOIN_DELAY_NANOS;
    }
  }

  /** Returns whether the server has caught up and has leases on its zone's active versions. */
  boolean isReady(ClusterView view, long nowNanos) {
    return nowNanos >= readyAtNanos
        && view.assignment().getActiveVersions().stream()
            .allMatch(version ->
                view.leases()
                    .isValid(version.build().table(), version.routing().version(), nowNanos));
  }

  private static boolean holdsAllPartitions(Inventory inventory, AssignedVersion version) {
    return version.partitions().stream()
        .allMatch(inventory.getPartitions(version.build(), version.routing())::containsKey);
  }
}
