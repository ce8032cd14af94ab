package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.runtime.auth.TokenSet;
import org.jspecify.annotations.Nullable;

/** Decides which tables a token may read. Called on event loops, so it must not block. */
@FunctionalInterface
public interface ReadAuthorizer {
  ReadAuthorizer ALLOW_ALL = tokenHash -> ReadableTables.ALL;

  /** Returns null unless {@code tokenHash} is the hexadecimal SHA-256 of an accepted token. */
  @Nullable ReadableTables findReadableTables(String tokenHash);

  /** Returns the tokens that name and limit callers: the same instance until they change. */
  default TokenSet getTokens() {
    return TokenSet.EMPTY;
  }

  /** Returns whether only a token for all tables may receive the full routing. */
  default boolean hidesUnreadableTables() {
    return false;
  }
}
