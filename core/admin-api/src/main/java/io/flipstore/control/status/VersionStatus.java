package io.flipstore.control.status;

import io.flipstore.protocol.BuildId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table.
 *
 * @param reason what a pending swap waits for, or why a finished one did not go live
 * @param leaseRemainingMillis the shortest lease that a live server holds on this version
 * @param zones the download progress, while the outcome is pending
 * @param blockers the servers that hold the swap back, worst first, at most ten
 */
public record VersionStatus(
    String table,
    long version,
    BuildId buildId,
    VersionKind kind,
    VersionStage stage,
    SwapOutcome outcome,
    @Nullable String reason,
    long recordCount,
    long sizeBytes,
    int partitionCount,
    boolean isPurged,
    VersionTimings timings,
    @Nullable Long leaseRemainingMillis,
    List<ZoneProgress> zones,
    List<SwapBlocker> blockers) {}
