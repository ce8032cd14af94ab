package io.flipstore.reconciler;

import io.flipstore.control.heartbeat.TransferTurnRules;
import io.flipstore.protocol.BuildId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One server's shares of all builds, with totals that are recomputed only after a change. */
final class ServerShares {

  private final Map<BuildId, Share> shares = new LinkedHashMap<>();
  private boolean areTotalsValid;
  private long assignedBytes;
  private long loadBytes;
  private long pendingBytes;
  private long reservedBytes;
  private boolean needsTurn;
  private long @Nullable [] downloadBytesByBuild;

  Collection<Share> getAll() {
    return shares.values();
  }

  @Nullable Share findShare(BuildId buildId) {
    return shares.get(buildId);
  }

  void addShare(Share share) {
    shares.put(share.placement.buildId, share);
  }

  void removeShare(Share share) {
    shares.remove(share.placement.buildId);
    invalidateTotals();
  }

  void invalidateTotals() {
    areTotalsValid = false;
    downloadBytesByBuild = null;
  }

  /** Returns how many partitions of a build the server will own once all moves have finished. */
  int getProjectedCount(BuildId buildId) {
    Share share = shares.get(buildId);
    return share == null ? 0 : share.getProjectedCount();
  }

  /** Returns the disk space that all assignments need. */
  long getAssignedBytes() {
    refreshTotals();
    return assignedBytes;
  }

  /** Returns the projected bytes of each table's newest build. Placement balances this figure. */
  long getLoadBytes() {
    refreshTotals();
    return loadBytes;
  }

  /** Returns the size of the partitions that the routing tells the server to download. */
  long getPendingBytes() {
    refreshTotals();
    return pendingBytes;
  }

  /** Returns the pending bytes plus those of publishes that are admitted but not yet committed. */
  long getAdmittedBytes() {
    refreshTotals();
    return pendingBytes + reservedBytes;
  }

  /** Returns the bytes that remain to download, counting at most {@code maxBytes} of each build. */
  long sumDownloadBytes(long maxBytes) {
    if (downloadBytesByBuild == null) {
      downloadBytesByBuild =
          shares.values().stream()
              .filter(share -> share.placement.getRole().isServed())
              .mapToLong(Share::getExpectedDownloadBytes)
              .toArray();
    }
    long totalBytes = 0;
    for (long bytes : downloadBytesByBuild) {
      totalBytes += Math.min(bytes, maxBytes);
    }
    return totalBytes;
  }

  boolean needsTurn() {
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
    for (Share share : shares.values()) {
      Placement.Role role = share.placement.getRole();
      assignedBytes += share.getAssignedBytes();
      loadBytes += role.isNewest() ? share.getProjectedBytes() : 0;
      if (role.isServed()) {
        pendingBytes += share.getPendingBytes();
        needsTurn |= share.getPendingBytes() >= TransferTurnRules.SMALL_WORK_BYTES;
      } else if (role.isNewest()) {
        reservedBytes += share.getPendingBytes();
      }
    }
    areTotalsValid = true;
  }
}
