package io.flipstore.control.status;

import org.jspecify.annotations.Nullable;

/**
 * One zone.
 *
 * @param isReachable whether the leader hears from at least half of the zone's servers
 * @param transferGroup the replica group whose turn it is to transfer
 */
public record ZoneStatus(
    String name,
    boolean isReachable,
    int serverCount,
    int liveServerCount,
    @Nullable Integer transferGroup) {}
