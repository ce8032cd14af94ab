package io.flipstore.reconciler.state;

import io.flipstore.control.status.VersionKind;
import org.jspecify.annotations.Nullable;

/**
 * The facts of a version that never change.
 *
 * @param dataTimeMillis the publisher's timestamp of the data, in epoch milliseconds
 * @param requestedAtMillis when the publish was first requested, in epoch milliseconds
 */
public record Publication(
    String table,
    long version,
    BuildSummary build,
    VersionKind kind,
    String idempotencyKey,
    boolean isForced,
    @Nullable Long dataTimeMillis,
    long requestedAtMillis) {}
