package io.flipstore.reconciler.placement;

import io.flipstore.adminapi.heartbeat.TransferTurnRules;
import io.flipstore.protocol.BuildId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One server's allocations of all builds, with their totals. */
public final class ServerAllocations {

  private final Map<BuildId, Allocation> allocations = new LinkedHashMap<>();

  private long assignedBytes;
  private long loadBytes;
  private long pendingBytes;
  private long reservedBytes;
  private int largeDownloadCount;
  private long @Nullable [] downloadBytesByBuild;

  public Collection<Allocation> getAll() {
    return allocations.values();
  }

  public @Nullable Allocation findAllocation(BuildId buildId) {
    return allocations.get(buildId);
  }

  void addAllocation(Allocation allocation) {
    allocations.put(allocation.placement.buildId, allocation);
  }

  void removeAllocation(Allocation allocation) {
    allocations.remove(allocation.placement.buildId);
  }

  void invalidateDownloadBytes() {
    downloadBytesByBuild = null;
  }

  /** Returns how many partitions of a build the server will own once all moves have finished. */
  int getProjectedCount(BuildId buildId) {
    Allocation allocation = allocations.get(buildId);
    return allocation == null ? 0 : allocation.getProjectedCount();
  }

  /** Returns the disk space that all assignments need. */
  public long getAssignedBytes() {
    return assignedBytes;
  }

  /** Returns the projected bytes of each table's newest build. Placement balances this figure. */
  long getLoadBytes() {
    return loadBytes;
  }

  /** Returns the size of the partitions that the routing tells the server to download. */
  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the pending bytes plus those of publishes that are admitted but not yet committed. */
  public long getAdmittedBytes() {
    return pendingBytes + reservedBytes;
  }

  /** Returns the bytes that remain to download, counting at most {@code maxBytes} of each build. */
  public long sumDownloadBytes(long maxBytes) {
    if (downloadBytesByBuild == null) {
      downloadBytesByBuild =
          allocations.values().stream()
              .filter(allocation -> allocation.placement.getRole().isServed())
              .mapToLong(Allocation::getExpectedDownloadBytes)
              .toArray();
    }
    long totalBytes = 0;
    for (long bytes : downloadBytesByBuild) {
      totalBytes += Math.min(bytes, maxBytes);
    }
    return totalBytes;
  }

  public boolean needsTurn() {
    return largeDownloadCount > 0;
  }

  /** Adds {@code sign} times {@code allocation}: -1 before it or its role changes, and 1 after. */
  void addToTotals(Allocation allocation, int sign) {
    Placement.Role role = allocation.placement.getRole();
    assignedBytes += sign * allocation.getAssignedBytes();
    loadBytes += role.isNewest() ? sign * allocation.getProjectedBytes() : 0;
    if (role.isServed()) {
      pendingBytes += sign * allocation.getPendingBytes();
      largeDownloadCount +=
          allocation.getPendingBytes() >= TransferTurnRules.SMALL_WORK_BYTES ? sign : 0;
    } else if (role.isNewest()) {
      reservedBytes += sign * allocation.getPendingBytes();
    }
    invalidateDownloadBytes();
  }
}
