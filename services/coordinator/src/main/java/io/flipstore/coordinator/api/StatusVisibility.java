package io.flipstore.coordinator.api;

import io.flipstore.control.status.ClusterStatus;
import io.flipstore.service.auth.Principal;
import io.flipstore.service.auth.Right;
import java.util.Arrays;
import java.util.List;

/** Limits the status to the tables on which a token has a right. */
public final class StatusVisibility {
  private StatusVisibility() {}

  /** Returns the part of {@code status} that {@code principal} may read. */
  public static ClusterStatus filterStatus(ClusterStatus status, Principal principal) {
    if (hasAnyRight(principal, Principal.ALL_TABLES)) {
      return status;
    }
    // Events and the servers' problems name other tables.
    return new ClusterStatus(
        status.clusterId(),
        status.revision(),
        status.isRepairSuspended(),
        status.zones(),
        status.tables().stream().filter(table -> hasAnyRight(principal, table.name())).toList(),
        List.of(),
        status.waitingPublishes().stream()
            .filter(publish -> hasAnyRight(principal, publish.table()))
            .toList(),
        List.of());
  }

  static boolean hasAnyRight(Principal principal, String table) {
    return Arrays.stream(Right.values()).anyMatch(right -> principal.hasRight(right, table));
  }
}
