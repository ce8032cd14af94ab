package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.routing.ReadableTables;
import org.jspecify.annotations.Nullable;

/** Decides which tables a token may read. Called on event loops, so it must not block. */
@FunctionalInterface
public interface ReadAuthorizer {
  ReadAuthorizer ALLOW_ALL = token -> ReadableTables.ALL;

  /** Returns null if {@code token} is not accepted. */
  @Nullable ReadableTables findReadableTables(String token);
}
