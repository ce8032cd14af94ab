package io.flipstore.adminapi.admin;

import io.flipstore.protocol.Limits;
import java.util.List;
import java.util.Objects;

/** Asks for servers to be drained together, so that none receives the partitions of another. */
public record DrainRequest(List<String> serverIds) {
  public DrainRequest {
    if (Objects.requireNonNullElse(serverIds, List.of()).isEmpty()) {
      throw new IllegalArgumentException("Expected at least one id in server_ids");
    }
    serverIds = serverIds.stream().map(id -> Limits.checkName("server id", id)).distinct().toList();
  }
}
