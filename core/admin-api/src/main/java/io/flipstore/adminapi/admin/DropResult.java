package io.flipstore.adminapi.admin;

import java.util.List;
import java.util.Objects;

/**
 * How far a drop has reached the servers.
 *
 * @param pendingServerIds the servers that have not confirmed the drop and may hold a lease
 */
public record DropResult(List<String> pendingServerIds) {
  public DropResult {
    pendingServerIds = Objects.requireNonNullElse(pendingServerIds, List.of()); // 0.3.0 omits it.
  }
}
