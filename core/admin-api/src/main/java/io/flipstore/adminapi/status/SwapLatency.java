package io.flipstore.adminapi.status;

import org.jspecify.annotations.Nullable;

/**
 * The latency around one swap. A component is null if no client reported a lookup in its period.
 *
 * @param before the minute before the publish
 * @param during from the publish until two seconds after its outcome
 */
public record SwapLatency(@Nullable WorstLatency before, @Nullable WorstLatency during) {}
