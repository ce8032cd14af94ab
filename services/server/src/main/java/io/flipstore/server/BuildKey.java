package io.flipstore.server;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;

/** Names one build. The table name is valid, so it is safe in a path. */
record BuildKey(String table, BuildId buildId) {
  BuildKey {
    Limits.checkTableName(table);
  }

  @Override
  public String toString() {
    return table + "/" + buildId;
  }
}
