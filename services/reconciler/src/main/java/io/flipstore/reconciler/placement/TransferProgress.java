package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Measures one server's download rate over the time in which it had work and was allowed to
 * transfer. Bytes that are downloaded and then discarded as corrupt do not count.
 */
public final class TransferProgress {
  public boolean isStraggler;

  /** Until when the server is a last choice for extra work, because it was a straggler. */
  long penaltyEndMillis = Timing.DISTANT_PAST;

  /** Until when no partition moves to the server for balance, because it was a straggler. */
  long moveBackoffEndMillis = Timing.DISTANT_PAST;

  long moveBackoffMillis;

  private long completedBytes;
  private long partialBytes;
  private long windowStartBytes;
  private long windowMillis;
  private boolean isIdle = true;
  private @Nullable Long bytesPerSecond;

  public void recordReport(long newlyCompletedBytes, long currentPartialBytes) {
    completedBytes += newlyCompletedBytes;
    partialBytes = currentPartialBytes;
  }

  /** Returns the rate in the last full window of the current or the most recent work. */
  public @Nullable Long findBytesPerSecond() {
    return bytesPerSecond;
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

  void markIdle() {
    if (isStraggler) {
      bytesPerSecond = null;
    }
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
    windowMillis += elapsedMillis;
    if (windowMillis < windowLengthMillis) {
      return false;
    }
    bytesPerSecond =
        Math.max(0, completedBytes + partialBytes - windowStartBytes) * 1000 / windowMillis;
    startWindow();
    return true;
  }

  private void startWindow() {
    windowStartBytes = completedBytes + partialBytes;
    windowMillis = 0;
  }
}
