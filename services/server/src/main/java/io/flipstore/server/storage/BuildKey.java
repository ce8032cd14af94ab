package io.flipstore.server.storage;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;

/** Names one build. The table name is valid, so it is safe in a path. */
public record BuildKey(String table, BuildId buildId) {
  public BuildKey {
    Limits.checkTableName(table);
  }

  @Override
  public String toString() {
    return table + "/" + buildId;
  }
}
