package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.embedding.ProxiedCaller;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenLimits;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpException;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The bearer token of one connection. It is hashed again only if it or the tokens file changes. */
final class Session {
  private static final int MAX_UNKNOWN_TOKEN_LENGTH = 256;

  private final @Nullable TokenStore tokenStore;
  private String token = "";
  private @Nullable TokenSet checkedTokens;
  private @Nullable Principal principal;
  private ProxiedCaller caller = ProxiedCaller.NONE;

  /** Creates a session that allows everything if {@code tokenStore} is null. */
  Session(@Nullable TokenStore tokenStore) {
    this.tokenStore = tokenStore;
  }

  void setToken(String newToken) {
    // Constant time, since a proxy may send the requests of several callers over one connection.
    if (tokenStore != null
        && !MessageDigest.isEqual(newToken.getBytes(UTF_8), token.getBytes(UTF_8))) {
      token = newToken;
      checkedTokens = null;
      // A connection keeps its token outside the memory budget.
      if (token.length() > MAX_UNKNOWN_TOKEN_LENGTH && !isAuthenticated()) {
        token = "?";
      }
    }
  }

  boolean isAuthenticated() {
    if (tokenStore == null) {
      return true;
    }
    TokenSet current = tokenStore.getSnapshot();
    if (current != checkedTokens) {
      checkedTokens = current;
      principal = current.authenticate(token).orElse(null);
      caller =
          principal == null
              ? ProxiedCaller.NONE
              : createCaller(principal, current.getLimits(principal.name()));
    }
    return principal != null;
  }

  /** Returns the token that the last check accepted, whose priority and rate the servers apply. */
  ProxiedCaller getCaller() {
    return caller;
  }

  private static ProxiedCaller createCaller(Principal holder, TokenLimits limits) {
    return new ProxiedCaller(
        holder.getCallerId(), limits.isBatch(), limits.maxKeysPerSecond() != null);
  }

  void requireAuthentication() {
    if (!isAuthenticated()) {
      throw createAuthenticationError();
    }
  }

  HttpException createAuthenticationError() {
    return new HttpException(
        401,
        "unauthenticated",
        token.isEmpty() ? "Authentication required" : "The token is unknown or revoked");
  }

  void requireMetricsAccess() {
    requireAuthentication();
    if (tokenStore != null && principal != null) {
      tokenStore.checkMetricsAccess(principal);
    }
  }

  void requireReadRight(String table) {
    requireAuthentication();
    if (principal != null && !principal.hasRight(Right.READ, table)) {
      throw new HttpException(
          403,
          "forbidden",
          "Token '%s' has no read right on table '%s'".formatted(principal.name(), table));
    }
  }
}
