package io.flipstore.client.internal.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Estimates the rate that a large value can reach. Thread-safe.
 *
 * <p>Concurrent transfers of one client may share its link, and each gets the rate of the others
 * when they end. So only the time in which a transfer was the only one shows that its own server is
 * slow. Until there is enough such time, the estimate is the rate of all transfers together.
 */
final class TransferMeter {
  /** The bytes that the client has received during one transfer. */
  static final class Transfer {
    private final Sample total = new Sample();
    private final Sample exclusive = new Sample();
  }

  /** Omits its longest interval, since a full link often causes one retransmission timeout. */
  private static final class Sample {
    long byteCount;
    long durationNanos;
    long longestIntervalNanos;

    void addInterval(long intervalNanos, int intervalBytes) {
      byteCount += intervalBytes;
      durationNanos += Math.min(intervalNanos, longestIntervalNanos);
      longestIntervalNanos = Math.max(intervalNanos, longestIntervalNanos);
    }

    long getDurationNanos(long openIntervalNanos) {
      return durationNanos + Math.min(openIntervalNanos, longestIntervalNanos);
    }
  }

  private final List<Transfer> transfers = new ArrayList<>();
  private long updateNanos;

  synchronized Transfer startTransfer(long nowNanos) {
    if (transfers.isEmpty()) {
      updateNanos = nowNanos;
    }
    recordBytes(0, nowNanos);
    Transfer transfer = new Transfer();
    transfers.add(transfer);
    return transfer;
  }

  synchronized void recordBytes(int byteCount, long nowNanos) {
    long intervalNanos = getOpenIntervalNanos(nowNanos);
    updateNanos += intervalNanos;
    for (Transfer transfer : transfers) {
      transfer.total.addInterval(intervalNanos, byteCount);
      if (transfers.size() == 1) {
        transfer.exclusive.addInterval(intervalNanos, byteCount);
      }
    }
  }

  synchronized void endTransfer(Transfer transfer, long nowNanos) {
    recordBytes(0, nowNanos);
    transfers.remove(transfer);
  }

  /** Returns infinity until a sample of {@code transfer} is longer than {@code minSampleNanos}. */
  synchronized double estimateBytesPerNano(Transfer transfer, long minSampleNanos, long nowNanos) {
    long openIntervalNanos = getOpenIntervalNanos(nowNanos);
    long exclusiveNanos =
        transfer.exclusive.getDurationNanos(transfers.size() == 1 ? openIntervalNanos : 0);
    if (exclusiveNanos > minSampleNanos) {
      return (double) transfer.exclusive.byteCount / (double) exclusiveNanos;
    }
    long totalNanos = transfer.total.getDurationNanos(openIntervalNanos);
    return totalNanos > minSampleNanos
        ? (double) transfer.total.byteCount / (double) totalNanos
        : Double.POSITIVE_INFINITY;
  }

  /** Threads read the clock before they take the lock, so {@code nowNanos} may be out of order. */
  private long getOpenIntervalNanos(long nowNanos) {
    return Math.max(0, nowNanos - updateNanos);
  }
}
