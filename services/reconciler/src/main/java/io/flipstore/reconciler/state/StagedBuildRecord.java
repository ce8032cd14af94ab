package io.flipstore.reconciler.state;

import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;

/**
 * A build that is placed on servers and not published.
 *
 * @param requestedAtMillis in epoch milliseconds
 * @param replacedBuildId the table's previous staged build
 */
public record StagedBuildRecord(
    BuildSummary build, long requestedAtMillis, @Nullable BuildId replacedBuildId) {}
