package io.flipstore.runtime.auth;

import org.jspecify.annotations.Nullable;

/** Parses the HTTP {@code Authorization} header. */
public final class BearerTokens {
  private static final String PREFIX = "Bearer ";

  private BearerTokens() {}

  /** Returns the token, or the empty string if {@code header} is null or has another scheme. */
  public static String parseHeader(@Nullable String header) {
    return header != null && header.regionMatches(true, 0, PREFIX, 0, PREFIX.length())
        ? header.substring(PREFIX.length()).strip()
        : "";
  }
}
