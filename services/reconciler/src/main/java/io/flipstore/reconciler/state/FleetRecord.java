package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * The part of the durable state that a restore needs about servers and commands.
 *
 * @param maxLeaseMillis the longest lease duration that may still be running; 0 if unknown
 * @param removedServerIds the decommissioned servers that may still be running with a lease
 * @param appliedRequestIds the latest commands that took effect, oldest first
 */
public record FleetRecord(
    List<ServerRecord> servers,
    long maxLeaseMillis,
    List<String> removedServerIds,
    List<String> appliedRequestIds) {
  public FleetRecord {
    servers = List.copyOf(servers);
    removedServerIds = requireNonNullElse(removedServerIds, List.of());
    appliedRequestIds = requireNonNullElse(appliedRequestIds, List.of());
  }

  public static FleetRecord fromState(ClusterState state) {
    ControlRecord control = state.control();
    return new FleetRecord(
        state.servers(),
        control.hasUnknownLeases() ? 0 : control.maxLeaseMillis(),
        control.removedServerIds(),
        control.appliedRequestIds());
  }

  public ControlRecord toControlRecord() {
    return new ControlRecord(appliedRequestIds, maxLeaseMillis, false, false, removedServerIds);
  }
}
