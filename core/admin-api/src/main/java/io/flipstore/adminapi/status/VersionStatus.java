package io.flipstore.adminapi.status;

import io.flipstore.protocol.BuildId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table.
 *
 * @param dataset the dataset that issued the version; null for a lone table
 * @param datasetBuilds the build of every table in the version; empty for a lone table
 * @param phase a {@link SwapPhase} while the outcome is pending
 * @param reason what a pending swap waits for, or why a finished one did not go live
 * @param replacement null unless the outcome is LIVE and the builds are no longer the published
 *     ones
 * @param savedBytes what the build's patches save of the download of one copy
 * @param changes null if the builder recorded none
 * @param leaseRemainingMillis the shortest lease that a live server holds on this version
 * @param zones the download progress, while the outcome is pending
 * @param blockers the servers that hold the swap back, worst first, at most ten
 * @param stall null unless the swap is pending and makes no progress in some zone
 * @param latency null if no client reported a lookup around the swap
 * @param retryVersion the number under which the leader published the builds again, after it had to
 *     roll this version back or supersede it for a reason that does not lie in them
 * @param isSuppression whether it repeats the live builds with a newer suppression list
 */
public record VersionStatus(
    String table,
    long version,
    BuildId buildId,
    @Nullable String dataset,
    Map<String, BuildId> datasetBuilds,
    VersionKind kind,
    VersionState stage,
    SwapOutcome outcome,
    @Nullable String phase,
    @Nullable String reason,
    @Nullable Replacement replacement,
    long recordCount,
    long sizeBytes,
    long savedBytes,
    @Nullable ChangeCounts changes,
    int partitionCount,
    boolean isPurged,
    VersionTimings timings,
    @Nullable Long leaseRemainingMillis,
    List<ZoneProgress> zones,
    List<SwapBlocker> blockers,
    @Nullable SwapStall stall,
    @Nullable SwapLatency latency,
    @Nullable Long retryVersion,
    boolean isSuppression,
    int suppressedKeyCount) {}
