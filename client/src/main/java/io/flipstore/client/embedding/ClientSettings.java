package io.flipstore.client.embedding;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validated settings; {@link io.flipstore.client.FlipstoreClientBuilder} describes each. */
public record ClientSettings(
    List<String> bootstrap,
    @Nullable String clusterId,
    @Nullable String zone,
    @Nullable Path tokenFile,
    @Nullable Path caFile,
    Duration timeout,
    Duration bootstrapTimeout,
    Duration minHedgeDelay,
    Duration maxHedgeDelay,
    double hedgeBudget,
    Duration failoverDelay,
    Duration pingInterval,
    int ioThreads,
    int maxPendingLookups,
    boolean isWarmUpEnabled,
    ClientTransport transport,
    int cacheSize,
    Duration slowLogThreshold) {

  /** The upper bound of every duration setting, and of the timeout of a call. */
  public static final Duration MAX_DURATION = Duration.ofDays(1);

  /** As {@link #parseValues}, for the YAML {@code file} if it is not null and its overrides. */
  public static ClientSettings parseFile(@Nullable Path file, Map<String, ?> overrides) {
    return SettingsParser.parseFile(file, overrides);
  }

  /**
   * Parses the settings of docs/reference/client.md, given as nested maps or by dotted names.
   *
   * @throws IllegalArgumentException if a setting is invalid
   */
  public static ClientSettings parseValues(Map<String, ?> values) {
    return SettingsParser.parseValues(values);
  }
}
