package io.flipstore.adminapi.status;

import io.flipstore.adminapi.heartbeat.ServerResources;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One server.
 *
 * @param heartbeatAgeMillis null, like {@code resources}, until this leader has heard from it
 * @param assignedBytes the size of the partitions assigned to it, retained versions included
 * @param pendingBytes what it has still to download
 * @param leaseRemainingMillis the shortest of its leases
 * @param problems its unresolved download, integrity and certificate problems
 * @param fallbacks one message for each fast path that it cannot use
 */
public record ServerStatus(
    String id,
    String zone,
    int group,
    String lookupAddress,
    String httpAddress,
    ServerHealth health,
    @Nullable Long heartbeatAgeMillis,
    long assignedBytes,
    long pendingBytes,
    boolean isStraggler,
    @Nullable Long leaseRemainingMillis,
    @Nullable ServerResources resources,
    List<String> problems,
    List<String> fallbacks,
    ProcessStatus process) {}
