package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;

/**
 * Blocking work on one file that can be paused and run again. {@link #runAttempt} runs on a
 * transfer thread; all else belongs to the {@link FileReconciler}'s thread.
 */
abstract class Transfer {
  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(5);

  private volatile boolean isPauseRequested;
  private boolean isRunning;
  private long retryDelayNanos;
  private long failedAtNanos;

  /** Continues the work until it is complete, fails or {@link #isPauseRequested()}. */
  abstract void runAttempt() throws IOException;

  /** Returns whether the last attempt kept some of its work, although it failed. */
  boolean hasMadeProgress() {
    return false;
  }

  /** Returns whether a failed attempt should wait for longer than the retry delay. */
  boolean isRetryDeferred() {
    return false;
  }

  long getMaxRetryDelayNanos() {
    return MAX_RETRY_DELAY_NANOS;
  }

  /** Returns the time since the last attempt failed, or -1 if it has not failed. */
  final long getFailureAgeNanos(long nowNanos) {
    return retryDelayNanos > 0 ? Math.max(0, nowNanos - failedAtNanos) : -1;
  }

  final void requestPause() {
    isPauseRequested = true;
  }

  final boolean isPauseRequested() {
    return isPauseRequested;
  }

  final boolean isRunning() {
    return isRunning;
  }

  final boolean isAwaitingRetry(long nowNanos) {
    return !isRunning
        && retryDelayNanos > 0
        && (nowNanos - failedAtNanos < retryDelayNanos || isRetryDeferred());
  }

  final void beginAttempt() {
    isPauseRequested = false;
    isRunning = true;
  }

  final void endAttempt(boolean hasFailed, long nowNanos) {
    isRunning = false;
    failedAtNanos = nowNanos;
    retryDelayNanos =
        hasFailed
            ? Math.clamp(
                hasMadeProgress() ? 0 : retryDelayNanos * 2,
                MIN_RETRY_DELAY_NANOS,
                getMaxRetryDelayNanos())
            : 0;
  }
}
