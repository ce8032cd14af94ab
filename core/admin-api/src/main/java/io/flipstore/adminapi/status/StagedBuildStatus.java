package io.flipstore.adminapi.status;

import io.flipstore.protocol.BuildId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A build that servers hold, or are downloading, and that is not published.
 *
 * @param replacedBuildId the table's previous staged build, which this one removed from the servers
 * @param isReady whether a publish would need no download in any reachable zone
 * @param incompleteZones the zones, reachable or not, that are not known to hold every partition
 * @param blockers the servers that have not finished, worst first, at most ten
 */
public record StagedBuildStatus(
    String table,
    BuildId buildId,
    long recordCount,
    long sizeBytes,
    long requestedAtMillis,
    @Nullable BuildId replacedBuildId,
    boolean isReady,
    List<String> incompleteZones,
    List<ZoneProgress> zones,
    List<SwapBlocker> blockers) {}
