package io.flipstore.reconciler.placement;

import io.flipstore.control.heartbeat.TransferTurnRules;
import io.flipstore.protocol.BuildId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One server's allocations of all builds, with totals that are recomputed only after a change. */
public final class ServerAllocations {

  private final Map<BuildId, Allocation> allocations = new LinkedHashMap<>();
  private boolean areTotalsValid;
  private long assignedBytes;
  private long loadBytes;
  private long pendingBytes;
  private long reservedBytes;
  private boolean needsTurn;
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
    invalidateTotals();
  }

  void invalidateTotals() {
    areTotalsValid = false;
    downloadBytesByBuild = null;
  }

  /** Returns how many partitions of a build the server will own once all moves have finished. */
  int getProjectedCount(BuildId buildId) {
    Allocation allocation = allocations.get(buildId);
    return allocation == null ? 0 : allocation.getProjectedCount();
  }

  /** Returns the disk space that all assignments need. */
  public long getAssignedBytes() {
    refreshTotals();
    return assignedBytes;
  }

  /** Returns the projected bytes of each table's newest build. Placement balances this figure. */
  long getLoadBytes() {
    refreshTotals();
    return loadBytes;
  }

  /** Returns the size of the partitions that the routing tells the server to download. */
  public long getPendingBytes() {
    refreshTotals();
    return pendingBytes;
  }

  /** Returns the pending bytes plus those of publishes that are admitted but not yet committed. */
  public long getAdmittedBytes() {
    refreshTotals();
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
    refreshTotals();
    return needsTurn;
  }

  private void refreshTotals() {
    if (areTotalsValid) {
      return;
    }
    assignedBytes = 0;
    loadBytes = 0;
    pendingBytes = 0;
    reservedBytes = 0;
    needsTurn = false;
    for (Allocation allocation : allocations.values()) {
      Placement.Role role = allocation.placement.getRole();
      assignedBytes += allocation.getAssignedBytes();
      loadBytes += role.isNewest() ? allocation.getProjectedBytes() : 0;
      if (role.isServed()) {
        pendingBytes += allocation.getPendingBytes();
        needsTurn |= allocation.getPendingBytes() >= TransferTurnRules.SMALL_WORK_BYTES;
      } else if (role.isNewest()) {
        reservedBytes += allocation.getPendingBytes();
      }
    }
    areTotalsValid = true;
  }
}
