package io.flipstore.coordinator.leader;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;

/** Reads table policies from the durable state. */
public final class TablePolicies {
  private TablePolicies() {}

  /** Returns the defaults for a table that {@code state} does not have. */
  public static TablePolicy getPolicy(ClusterState state, String table) {
    return state.tables().stream()
        .filter(record -> record.name().equals(table))
        .map(TableRecord::policy)
        .findFirst()
        .orElse(TablePolicy.DEFAULTS);
  }
}
