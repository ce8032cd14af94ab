package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.ZoneState;
import java.util.List;
import java.util.Map;

/**
 * The part of the durable state that a restore needs about servers.
 *
 * @param maxLeaseMillis the longest lease duration that may still be running; 0 if unknown
 * @param unknownLeaseServerIds the servers that may hold a lease of any duration
 * @param removedServerIds the decommissioned servers that may still be running with a lease
 * @param appliedRequestIds the latest server commands that took effect, oldest first
 * @param zoneStates the zones that are not active
 */
public record FleetRecord(
    List<ServerRecord> servers,
    long maxLeaseMillis,
    List<String> unknownLeaseServerIds,
    List<String> removedServerIds,
    List<String> appliedRequestIds,
    FeatureLevelRecord featureLevel,
    Map<String, ZoneState> zoneStates) {
  public FleetRecord {
    servers = List.copyOf(servers);
    unknownLeaseServerIds = requireNonNullElse(unknownLeaseServerIds, List.of());
    removedServerIds = requireNonNullElse(removedServerIds, List.of());
    appliedRequestIds = requireNonNullElse(appliedRequestIds, List.of());
    featureLevel = requireNonNullElse(featureLevel, FeatureLevelRecord.INITIAL);
    zoneStates = requireNonNullElse(zoneStates, Map.of());
  }

  public static FleetRecord fromState(ClusterState state) {
    ControlRecord control = state.control();
    return new FleetRecord(
        state.servers(),
        control.maxLeaseMillis(),
        control.unknownLeaseServerIds(),
        control.removedServerIds(),
        control.appliedRequestIds(),
        control.featureLevel(),
        control.zoneStates());
  }

  public FleetRecord withoutRequestIds() {
    return new FleetRecord(
        servers,
        maxLeaseMillis,
        unknownLeaseServerIds,
        removedServerIds,
        List.of(),
        featureLevel,
        zoneStates);
  }

  public FleetRecord withServers(List<ServerRecord> newServers) {
    return new FleetRecord(
        newServers,
        maxLeaseMillis,
        unknownLeaseServerIds,
        removedServerIds,
        appliedRequestIds,
        featureLevel,
        zoneStates);
  }

  public ControlRecord toControlRecord() {
    return new ControlRecord(
        appliedRequestIds,
        maxLeaseMillis,
        false,
        unknownLeaseServerIds,
        removedServerIds,
        List.of(),
        0,
        featureLevel,
        zoneStates);
  }
}
