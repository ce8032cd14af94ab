package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.server.cluster.ServerAssignment.AssignedVersion;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.Inventory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decides when a rolling restart may go on to the next server. Thread-safe for one updater. */
final class Readiness {
  /** One heartbeat for the routing to reach clients, and one period of their reconnect backoff. */
  private static final long REJOIN_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long NEVER = Long.MAX_VALUE;

  private volatile long readyAtNanos = NEVER;

  /**
   * The partitions of each build that the server must hold: those assigned with the build, and
   * those that it has held since. One that a repair or a rebalance adds is exempt until it arrives.
   */
  private final Map<BuildKey, BitSet> sharesByBuild = new HashMap<>();

  private boolean hasCaughtUp;

  /** Notes whether the server holds its share. After a start, no assigned partition is exempt. */
  void updateProgress(ServerAssignment assignment, Inventory inventory, long nowNanos) {
    ServerInfo self = assignment.getSelf();
    if (self == null) {
      return;
    }
    updateShares(assignment, inventory);
    List<AssignedVersion> versions = assignment.getActiveVersions();
    if (!versions.stream().allMatch(version -> holdsShare(inventory, version))) {
      readyAtNanos = NEVER;
    } else if (readyAtNanos == NEVER && self.state() != ServerState.UNAVAILABLE) {
      hasCaughtUp = true;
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

  private void updateShares(ServerAssignment assignment, Inventory inventory) {
    sharesByBuild.keySet().retainAll(assignment.getBuilds());
    for (BuildKey build : assignment.getBuilds()) {
      BitSet assigned = assignment.getKeptPartitions(build, null);
      BitSet share = sharesByBuild.computeIfAbsent(build, _ -> (BitSet) assigned.clone());
      share.and(assigned);
      assigned.andNot(share);
      assigned.stream().filter(inventory.getPartitions(build)::containsKey).forEach(share::set);
    }
  }

  private boolean holdsShare(Inventory inventory, AssignedVersion version) {
    BitSet share =
        hasCaughtUp
            ? Objects.requireNonNull(sharesByBuild.get(version.build()))
            : version.partitions();
    return share.stream()
        .allMatch(inventory.getPartitions(version.build(), version.routing())::containsKey);
  }
}
