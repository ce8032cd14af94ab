package io.flipstore.gateway;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What all connections of a gateway share.
 *
 * @param timeout applies to a request that has none of its own
 * @param floors null in a shared tier
 * @param tokenStore null if callers need no bearer token
 */
record Backend(
    EmbeddedClient client,
    Duration timeout,
    MemoryBudget budget,
    @Nullable FloorStore floors,
    @Nullable TokenStore tokenStore,
    boolean isVersionTokenRequired) {

  /** Parses a request's version token, which is null if the request has none. */
  VersionRange parseMinVersion(@Nullable String text) {
    if (text == null && isVersionTokenRequired) {
      throw new HttpException(
          428,
          "version_token_required",
          "This gateway is shared: pass the highest version seen so far, or 0, as min_version (HTTP)"
              + " or with VGET or VMGET (Redis protocol)");
    }
    return text == null
        ? VersionRange.ANY
        : new VersionRange(parseNumber("min_version", text), Long.MAX_VALUE);
  }

  /** Parses a request's exact version, which also serves as its version token. */
  static VersionRange parseExactVersion(String text) {
    long version = parseNumber("version", text);
    if (version == 0) {
      throw HttpException.createBadRequest("version must be at least 1");
    }
    return new VersionRange(version, version);
  }

  private static long parseNumber(String name, String text) {
    if (text.isEmpty() || text.length() > 18 || !text.chars().allMatch(c -> c >= '0' && c <= '9')) {
      throw HttpException.createBadRequest(name + " must be a non-negative integer");
    }
    return Long.parseLong(text);
  }
}
