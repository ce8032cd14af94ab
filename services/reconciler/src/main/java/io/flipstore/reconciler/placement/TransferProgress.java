package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Measures one server's download rate over the time in which it had work and was allowed to
 * transfer. Bytes that are downloaded and then discarded as corrupt do not count.
 */
public final class TransferProgress {
  /** Shorter work measures the delay of the heartbeats rather than a rate. */
  private static final long MIN_RATE_MILLIS = 2_000;

  public boolean isStraggler;

  /** Until when the server is a last choice for extra work, because it was a straggler. */
  long penaltyEndMillis = Timing.DISTANT_PAST;

  /** Until when no partition moves to the server for balance, because it was a straggler. */
  long moveBackoffEndMillis = Timing.DISTANT_PAST;

  long moveBackoffMillis;

  /** Until when the server's group is not rebalanced, which would undo the moves from it. */
  long rebalanceStartMillis = Timing.DISTANT_PAST;

  private long completedBytes;
  private long partialBytes;
  private long windowStartBytes;
  private long windowMillis;
  private boolean isIdle = true;
  private long busyMillis;
  private @Nullable Long bytesPerSecond;
  private @Nullable Long latestBytesPerSecond;

  public void recordReport(long newlyCompletedBytes, long currentPartialBytes) {
    completedBytes += newlyCompletedBytes;
    partialBytes = currentPartialBytes;
  }

  /** Returns the rate in the last full window of the current or the most recent work. */
  public @Nullable Long findBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Like {@link #findBytesPerSecond}, but also from short work, and kept when new work starts. */
  @Nullable Long findLatestBytesPerSecond() {
    return latestBytesPerSecond;
  }

  /** Returns the time spent on the current work, without the waits for a turn. */
  long getBusyMillis() {
    return busyMillis;
  }

  public long getDownloadedBytes() {
    return completedBytes + partialBytes;
  }

  public long getPartialBytes() {
    return partialBytes;
  }

  public boolean isIdle() {
    return isIdle;
  }

  public boolean isStalled() {
    return isStraggler && bytesPerSecond != null && bytesPerSecond == 0;
  }

  /** Keeps the loss of a partial file that the leader has moved from lowering the rate. */
  void creditBytes(long discardedBytes) {
    windowStartBytes -= discardedBytes;
  }

  void markIdle() {
    // The rate of a slow start or a straggler does not predict the server's next work.
    if (isStraggler || (bytesPerSecond != null && bytesPerSecond == 0)) {
      bytesPerSecond = null;
      latestBytesPerSecond = null;
    } else if (bytesPerSecond == null && windowMillis >= MIN_RATE_MILLIS) {
      latestBytesPerSecond = computeWindowRate();
    }
    busyMillis = 0;
    isIdle = true;
    isStraggler = false;
    startWindow();
  }

  /** Adds {@code elapsedMillis} to the window, and returns whether that completed a measurement. */
  boolean advanceWindow(long elapsedMillis, long windowLengthMillis) {
    if (isIdle) {
      isIdle = false;
      bytesPerSecond = null;
      return false;
    }
    busyMillis += elapsedMillis;
    windowMillis += elapsedMillis;
    if (windowMillis < windowLengthMillis) {
      return false;
    }
    bytesPerSecond = computeWindowRate();
    latestBytesPerSecond = bytesPerSecond;
    startWindow();
    return true;
  }

  private long computeWindowRate() {
    return Math.max(0, completedBytes + partialBytes - windowStartBytes) * 1000 / windowMillis;
  }

  private void startWindow() {
    windowStartBytes = completedBytes + partialBytes;
    windowMillis = 0;
  }
}
