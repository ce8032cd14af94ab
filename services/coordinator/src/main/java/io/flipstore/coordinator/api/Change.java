package io.flipstore.coordinator.api;

import io.flipstore.service.auth.Principal;
import io.flipstore.service.auth.Right;

/**
 * A request that changes the cluster, and the right that it needs.
 *
 * @param rightScope a table name, or {@link Principal#ALL_TABLES}
 */
record Change(String action, String target, Object request, Right right, String rightScope) {
  static Change createForTable(String action, String table, Object request, Right right) {
    return new Change(action, table, request, right, table);
  }

  static Change createForNode(String action, String nodeId, Object request) {
    return new Change(action, nodeId, request, Right.ADMIN, Principal.ALL_TABLES);
  }
}
