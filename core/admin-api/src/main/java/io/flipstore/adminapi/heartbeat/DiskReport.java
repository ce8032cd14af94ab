package io.flipstore.adminapi.heartbeat;

import org.jspecify.annotations.Nullable;

/**
 * One disk of a server.
 *
 * @param stateAgeSeconds how long it has had {@code state}
 * @param problem a sentence that names the disk, its state and the cause; for a healthy disk, null
 *     or an instruction to erase files that the server cannot delete
 * @param usedBytes the size of its partition files, partial ones included
 * @param capacityBytes the total size of partition files that may be planned for it, or 0 if it
 *     takes no new ones
 */
public record DiskReport(
    String path,
    DiskState state,
    long stateAgeSeconds,
    @Nullable String problem,
    long usedBytes,
    long capacityBytes) {}
