package io.flipstore.adminapi.heartbeat;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's capacity and load. Counts run from process start.
 *
 * @param diskUsedBytes the size of all its partition files, partial ones included
 * @param diskFreeBytes the space left for more
 * @param maxTransferBytesPerSecond the rate at which the server can write new files when a deadline
 *     needs it
 * @param downloadedBytes the bytes received from the blob store and from peers
 * @param downloadMillis the time during which a download was running, waits for a turn excluded
 * @param readLatencyP99Micros the 99th percentile of recent disk reads for lookups
 * @param pacedBytesPerSecond the rate to which it now limits downloads for the sake of lookups, or
 *     null
 */
public record ServerResources(
    long diskUsedBytes,
    long diskFreeBytes,
    long maxTransferBytesPerSecond,
    long downloadedBytes,
    long downloadMillis,
    long lookupCount,
    long readLatencyP99Micros,
    List<DiskReport> disks,
    @Nullable Long pacedBytesPerSecond) {
  public ServerResources {
    disks = List.copyOf(disks);
  }
}
