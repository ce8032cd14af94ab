package io.flipstore.coordinator.api;

import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that changes the cluster, and the right that it needs.
 *
 * @param rightScopes the table names, or {@link Principal#ALL_TABLES}
 */
record Change(String action, String target, Object request, Right right, List<String> rightScopes) {
  static Change createForTable(String action, String table, Object request, Right right) {
    return new Change(action, table, request, right, List.of(table));
  }

  static Change createForNode(String action, String nodeId, Object request) {
    return new Change(action, nodeId, request, Right.ADMIN, List.of(Principal.ALL_TABLES));
  }

  /** Returns the table of {@link #createForTable}, or null for a change of a node. */
  @Nullable String findTable() {
    return rightScopes.contains(target) ? target : null;
  }
}
