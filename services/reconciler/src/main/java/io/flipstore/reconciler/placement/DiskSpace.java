package io.flipstore.reconciler.placement;

import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.reconciler.membership.Server;
import java.util.List;

/**
 * Computes the space that a server is certain to have for new partitions. The server chooses the
 * disk of each file, so this is a lower bound over all of its choices.
 */
final class DiskSpace {
  private DiskSpace() {}

  static boolean canStorePartition(Server server, long sizeBytes) {
    return computeFreeBytes(server, sizeBytes, 0) >= sizeBytes;
  }

  /**
   * Returns the total size of further partitions that fit, which may be negative.
   *
   * @param maxPartitionBytes the size of the largest partition that the server has yet to store
   * @param evictedBytes the size of the assigned partitions that count as deleted
   */
  static long computeFreeBytes(Server server, long maxPartitionBytes, long evictedBytes) {
    long totalFreeBytes = server.getUnassignedBytes() + evictedBytes;
    List<DiskReport> disks = server.getDisks();
    if (disks.isEmpty()) {
      return totalFreeBytes;
    }
    long usableBytes = 0;
    long maxRemainderBytes = 0;
    long unwritableBytes = 0;
    for (DiskReport disk : disks) {
      // A file is not split, so each disk but the last to fill may leave almost one file unused.
      long remainderBytes = Math.min(maxPartitionBytes, disk.capacityBytes());
      usableBytes += disk.capacityBytes() - remainderBytes;
      maxRemainderBytes = Math.max(maxRemainderBytes, remainderBytes);
      unwritableBytes += disk.capacityBytes() == 0 ? disk.usedBytes() : 0;
    }
    // Files on a disk that takes no new ones need no other space, but may be the evicted ones.
    long requiredBytes =
        Math.max(
            0, server.allocations.getAssignedBytes() - Math.max(evictedBytes, unwritableBytes));
    return Math.min(totalFreeBytes, usableBytes + maxRemainderBytes - requiredBytes);
  }
}
