package io.flipstore.coordinator.api;

import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Limits the status to the tables on which a token has a right. */
public final class StatusVisibility {
  private StatusVisibility() {}

  /**
   * Returns the part of {@code status} that concerns the tables which {@code isVisible} accepts.
   */
  public static ClusterStatus filterStatus(ClusterStatus status, Predicate<String> isVisible) {
    if (isVisible.test(Principal.ALL_TABLES)) {
      return status;
    }
    // Events and the servers' problems name other tables.
    return new ClusterStatus(
        status.clusterId(),
        status.revision(),
        status.isRepairSuspended(),
        status.zones(),
        status.tables().stream().filter(table -> isVisible.test(table.name())).toList(),
        List.of(),
        status.waitingPublishes().stream()
            .filter(publish -> isVisible.test(publish.table()))
            .toList(),
        List.of(),
        status.bucketProblem(),
        status.featureLevel());
  }

  public static Predicate<String> getVisibleTables(Principal principal) {
    return table ->
        Arrays.stream(Right.values()).anyMatch(right -> principal.hasRight(right, table));
  }
}
