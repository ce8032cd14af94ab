package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Lets one replica group of each zone transfer at a time, so that clients can read from the idle
 * disks of another. A gap between turns lets one group stop before clients are sent to it.
 */
public final class TurnScheduler {
  private final Cluster cluster;
  private final Set<Zone> zonesWithTurns = new HashSet<>();

  public TurnScheduler(Cluster cluster) {
    this.cluster = cluster;
  }

  public boolean usesTurns(Zone zone) {
    return zonesWithTurns.contains(zone);
  }

  public boolean isWaitingForTurn(Server server) {
    return server.allocations.needsTurn()
        && !server.group.equals(server.zone.transferGroup)
        && usesTurns(server.zone);
  }

  public void scheduleTurns() {
    zonesWithTurns.clear();
    for (Zone zone : cluster.fleet.getZones()) {
      if (cluster.settings.transferTurns() && findGroups(zone, Server::isExpected).size() > 1) {
        zonesWithTurns.add(zone);
        scheduleZone(zone, findGroups(zone, TurnScheduler::hasWork));
      } else {
        zone.transferGroup = null;
      }
    }
  }

  private void scheduleZone(Zone zone, List<ReplicaGroup> groupsWithWork) {
    long elapsedMillis = cluster.nowMillis - zone.turnChangeMillis;
    ReplicaGroup current = zone.transferGroup;
    if (current != null) {
      if (!groupsWithWork.contains(current)
          || (groupsWithWork.size() > 1 && elapsedMillis >= getTurnMillis(current))) {
        zone.transferGroup = null;
        zone.turnChangeMillis = cluster.nowMillis;
      }
    } else if (!groupsWithWork.isEmpty() && elapsedMillis >= cluster.getRoundTripMillis()) {
      ReplicaGroup next =
          groupsWithWork.stream()
              .filter(group -> group.index > zone.lastTransferGroupIndex)
              .findFirst()
              .orElse(groupsWithWork.getFirst());
      zone.transferGroup = next;
      zone.lastTransferGroupIndex = next.index;
      zone.turnChangeMillis = cluster.nowMillis;
    }
  }

  /** A group in which only stragglers have work gets short turns: enough for them to recover. */
  private long getTurnMillis(ReplicaGroup group) {
    boolean isProgressing =
        group.servers.stream().anyMatch(server -> hasWork(server) && !server.progress.isStraggler);
    return isProgressing
        ? cluster.timing.turnMillis
        : Math.min(cluster.timing.turnMillis, 1_000 + cluster.getRoundTripMillis());
  }

  private static boolean hasWork(Server server) {
    return server.isServing() && (server.allocations.needsTurn() || server.deletion.needsTurn());
  }

  private static List<ReplicaGroup> findGroups(Zone zone, Predicate<Server> filter) {
    return zone.getGroups().stream()
        .filter(group -> group.servers.stream().anyMatch(filter))
        .toList();
  }
}
