package io.flipstore.cli.local;

import io.flipstore.cli.UsageException;
import io.flipstore.runtime.auth.Priority;
import io.flipstore.runtime.auth.TokenLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set the priority and rate of a token. */
final class TokenLimitOptions {
  @Option(
      names = "--priority",
      paramLabel = "PRIORITY",
      description =
          "interactive (a new token's default), or batch: use only what interactive callers leave.")
  private @Nullable Priority priority;

  @Option(
      names = "--max-keys-per-second",
      paramLabel = "N",
      description = "Refuse lookups above N keys a second, over all servers.")
  private @Nullable Long maxKeysPerSecond;

  boolean hasPriority() {
    return priority != null;
  }

  boolean hasRate() {
    return maxKeysPerSecond != null;
  }

  /** Returns {@code limits} with the options that were given. */
  TokenLimits applyTo(TokenLimits limits) {
    if (maxKeysPerSecond != null && maxKeysPerSecond < 1) {
      throw new UsageException(
          "Invalid --max-keys-per-second " + maxKeysPerSecond + ": expected at least 1");
    }
    return new TokenLimits(
        priority == null ? limits.priority() : priority,
        maxKeysPerSecond == null ? limits.maxKeysPerSecond() : maxKeysPerSecond);
  }
}
