package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * The part of the durable state that a restore needs about servers.
 *
 * @param maxLeaseMillis the longest lease duration that may still be running; 0 if unknown
 * @param removedServerIds the decommissioned servers that may still be running with a lease
 */
public record FleetRecord(
    List<ServerRecord> servers, long maxLeaseMillis, List<String> removedServerIds) {
  public FleetRecord {
    servers = List.copyOf(servers);
    removedServerIds = requireNonNullElse(removedServerIds, List.of());
  }

  public static FleetRecord fromState(ClusterState state) {
    ControlRecord control = state.control();
    return new FleetRecord(
        state.servers(),
        control.hasUnknownLeases() ? 0 : control.maxLeaseMillis(),
        control.removedServerIds());
  }

  /** Has no request ids: the effect of a request is in another object, which may be older. */
  public ControlRecord toControlRecord() {
    return new ControlRecord(List.of(), maxLeaseMillis, false, false, removedServerIds);
  }
}
