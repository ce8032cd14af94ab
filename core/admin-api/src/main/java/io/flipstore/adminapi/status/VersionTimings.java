package io.flipstore.adminapi.status;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The timeline of one version.
 *
 * @param requestedAtMillis when the publish was first requested, before any wait for admission; for
 *     a staged build, when {@code stage} was
 * @param publishedAtMillis when the publish was committed, which starts the deadline
 * @param activatedAtMillis when each zone flipped
 * @param finishedAtMillis when the outcome was decided; for a live version, when the older versions
 *     had been retired
 * @param deadlineRemainingMillis while pending, the time left on the leader's monotonic clock
 * @param estimatedRemainingMillis while pending and not stalled, the estimated time until the swap
 *     finishes, and at most {@code deadlineRemainingMillis}; the deadline slack is {@code
 *     deadlineRemainingMillis} minus this
 */
public record VersionTimings(
    long builtAtMillis,
    long requestedAtMillis,
    @Nullable Long publishedAtMillis,
    @Nullable Long deadlineAtMillis,
    Map<String, Long> activatedAtMillis,
    @Nullable Long finishedAtMillis,
    @Nullable Long deadlineRemainingMillis,
    @Nullable Long estimatedRemainingMillis) {}
