package io.flipstore.simulation;

import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks the zones' states and the feature level against the true state of the servers. */
final class MembershipInvariantChecker {
  private final SimulatedCluster cluster;
  private final InvariantChecker checker;
  private List<ServerRecord> previousServers = List.of();
  private long raiseMillis;

  MembershipInvariantChecker(SimulatedCluster cluster, InvariantChecker checker) {
    this.cluster = cluster;
    this.checker = checker;
  }

  /** Returns the state of each zone that has servers in {@code routing}. */
  static Map<String, ZoneState> getZoneStates(Routing routing) {
    Map<String, ZoneState> states = new HashMap<>();
    for (ServerInfo server : routing.servers().values()) {
      String state = server.fields().getValue(ServerInfo.ZONE_STATE);
      states.put(server.zone(), state.isEmpty() ? ZoneState.ACTIVE : ZoneState.valueOf(state));
    }
    return states;
  }

  void checkCommit(Routing next) {
    Routing previous = cluster.committedRouting; // Empty after a restore.
    checkFeatureLevel(previous, next);
    if (!previous.servers().equals(next.servers())) {
      checkZones(previous, next);
    }
    previousServers = cluster.committedState.servers();
  }

  private void checkFeatureLevel(Routing previous, Routing next) {
    int previousLevel = previous.fields().getValue(Routing.FEATURE_LEVEL);
    int level = next.fields().getValue(Routing.FEATURE_LEVEL);
    if (level < previousLevel) {
      throw Invariant.FEATURE_LEVEL.createViolation("the level fell to " + level);
    }
    if (level > previousLevel) {
      raiseMillis = cluster.getNowMillis();
    }
    for (SimulatedServer server : cluster.servers) {
      if (server.maxFeatureLevel < level && server.acceptedMillis > raiseMillis) {
        throw Invariant.FEATURE_LEVEL.createViolation(
            server.id + " was accepted at level " + level);
      }
    }
  }

  private void checkZones(Routing previous, Routing next) {
    Map<String, ZoneState> previousStates = getZoneStates(previous);
    Map<String, ZoneState> states = getZoneStates(next);
    boolean keepsActiveZone =
        states.keySet().stream()
            .anyMatch(zone ->
                states.get(zone) == ZoneState.ACTIVE
                    && previousStates.get(zone) == ZoneState.ACTIVE
                    && keepsServer(zone));
    previousStates.forEach((zone, before) -> {
      ZoneState after = states.get(zone);
      if (before == ZoneState.LEAVING && after == null) {
        checkLeasesEnded(previous, zone);
      } else if (before == ZoneState.FILLING && after == ZoneState.ACTIVE && keepsActiveZone) {
        next.tables().values().forEach(table -> checkFiles(next, table, zone));
      } else if (before != after && after == ZoneState.FILLING && keepsServer(zone)) {
        throw Invariant.ZONE_LIFE_CYCLE.createViolation("zone " + zone + " is filling again");
      }
    });
  }

  /** Returns false if the zone was removed and started again within one commit. */
  private boolean keepsServer(String zone) {
    return previousServers.stream()
        .filter(before ->
            before.zone().equals(zone) && before.membership() != Membership.DECOMMISSIONED)
        .anyMatch(before ->
            cluster.committedState.servers().stream()
                .anyMatch(after ->
                    after.diskId() == before.diskId()
                        && after.membership() != Membership.DECOMMISSIONED));
  }

  private void checkLeasesEnded(Routing previous, String zone) {
    for (SimulatedServer server : cluster.servers) {
      if (server.zone.equals(zone)
          && server.hasLease()
          && previous.servers().values().stream().anyMatch(info -> info.id().equals(server.id))) {
        throw Invariant.ZONE_LIFE_CYCLE.createViolation(
            "zone " + zone + " was removed while " + server.id + " holds a lease");
      }
    }
  }

  private void checkFiles(Routing routing, TableRouting table, String zone) {
    Long number = table.activeVersions().get(zone);
    VersionRouting version = number == null ? null : table.findVersion(number);
    if (version != null
        && !checker.isUncertain(zone)
        && !IntStream.range(0, version.partitionCount())
            .allMatch(partition ->
                version.partitions().get(partition).stream()
                    .map(replica -> cluster.getServer(routing, replica))
                    .anyMatch(server ->
                        server.zone.equals(zone) && server.holdsPartition(version, partition)))) {
      throw Invariant.ZONE_LIFE_CYCLE.createViolation(
          "zone " + zone + " became active without a copy of table " + table.name());
    }
  }
}
