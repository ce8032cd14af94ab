package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;

/**
 * The exact numbers of keys that a build adds to, removes from and changes in its base.
 *
 * @param baseTopValueRatio {@link ContentSummary#topValueRatio} of the base, whose own manifest may
 *     lack it
 */
public record RowChanges(
    BuildId againstBuildId,
    long addedCount,
    long removedCount,
    long changedCount,
    @Nullable Double baseTopValueRatio) {}
