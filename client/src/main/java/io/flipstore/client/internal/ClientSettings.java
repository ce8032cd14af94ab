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
    boolean isWarmUpEnabled) {}
