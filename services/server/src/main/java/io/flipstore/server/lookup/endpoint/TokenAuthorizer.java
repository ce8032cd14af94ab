package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import org.jspecify.annotations.Nullable;

/**
 * Grants the read rights that {@code tokens} holds at the time of each call.
 *
 * @param isTokenRequired if false, everybody may read, and a token only names and limits its caller
 */
public record TokenAuthorizer(TokenStore tokens, boolean isTokenRequired)
    implements ReadAuthorizer {
  public TokenAuthorizer(TokenStore tokens) {
    this(tokens, true);
  }

  @Override
  public @Nullable ReadableTables findReadableTables(String tokenHash) {
    if (!isTokenRequired) {
      return ReadableTables.ALL;
    }
    Principal principal = tokens.getSnapshot().findPrincipal(tokenHash).orElse(null);
    return principal == null ? null : new ReadableTables(principal.listTables(Right.READ));
  }

  @Override
  public TokenSet getTokens() {
    return tokens.getSnapshot();
  }

  @Override
  public boolean hidesUnreadableTables() {
    return tokens.hidesUnreadableTables();
  }
}
