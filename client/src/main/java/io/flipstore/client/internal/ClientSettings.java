package io.flipstore.client.internal;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validated settings; {@link io.flipstore.client.FlipstoreClientBuilder} describes each. */
public record ClientSettings(
    List<String> bootstrap,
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
    boolean isWarmUpEnabled) {

  /** Returns the wait on one connection from which on any other replica is preferable. */
  long getBacklogNanos() {
    return Math.max(failoverDelay.toNanos(), timeout.toNanos() / 16);
  }

  /** Returns the latency from which on a queue, and not an outlier, is the likely cause. */
  long getCongestionNanos() {
    return 2 * getBacklogNanos();
  }
}
