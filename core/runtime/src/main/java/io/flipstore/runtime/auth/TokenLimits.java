package io.flipstore.runtime.auth;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The priority and rate of a token's lookups.
 *
 * @param maxKeysPerSecond the limit over all servers and all holders of the token, or null for none
 */
public record TokenLimits(Priority priority, @Nullable Long maxKeysPerSecond) {
  public static final TokenLimits NONE = new TokenLimits(Priority.INTERACTIVE, null);

  public TokenLimits {
    priority = Objects.requireNonNullElse(priority, Priority.INTERACTIVE);
    if (maxKeysPerSecond != null && maxKeysPerSecond < 1) {
      throw new IllegalArgumentException(
          "max_keys_per_second is " + maxKeysPerSecond + ", expected at least 1");
    }
  }

  public boolean isBatch() {
    return priority == Priority.BATCH;
  }
}
