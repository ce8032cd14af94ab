package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenStore;
import org.jspecify.annotations.Nullable;

/** Grants the read rights that {@code tokens} holds at the time of each call. */
public record TokenAuthorizer(TokenStore tokens) implements ReadAuthorizer {
  @Override
  public @Nullable ReadableTables findReadableTables(String tokenHash) {
    Principal principal = tokens.getSnapshot().findPrincipal(tokenHash).orElse(null);
    return principal == null ? null : new ReadableTables(principal.listTables(Right.READ));
  }

  @Override
  public boolean hidesUnreadableTables() {
    return tokens.hidesUnreadableTables();
  }
}
