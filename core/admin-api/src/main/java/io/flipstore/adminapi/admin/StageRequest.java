package io.flipstore.adminapi.admin;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.util.Objects;

/**
 * Asks for a finished build to be put on the servers without being published.
 *
 * @param keepsOtherBuild whether to refuse, instead of replacing another staged build
 */
public record StageRequest(String table, BuildId buildId, boolean keepsOtherBuild) {
  public StageRequest {
    Limits.checkTableName(Objects.requireNonNull(table, "table is required"));
    Objects.requireNonNull(buildId, "build_id is required");
  }
}
