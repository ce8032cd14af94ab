package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the operations of any number of threads evenly at a byte rate. Unlike a token bucket, it
 * saves almost no credit while idle, so it never releases a burst. Thread-safe.
 */
public final class RateLimiter {
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** Enough to make up for a thread that wakes late. */
  static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(2);

  private volatile long bytesPerSecond;
  private long nextStartNanos = Long.MIN_VALUE;

  public RateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public long getBytesPerSecond() {
    return bytesPerSecond;
  }

  public void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Blocks until an operation of {@code byteCount} bytes may start. */
  public void acquireBytes(long byteCount) {
    long startNanos = reserveStartNanos(byteCount, System.nanoTime());
    long delayNanos;
    while ((delayNanos = startNanos - System.nanoTime()) > 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(delayNanos);
    }
  }

  synchronized long reserveStartNanos(long byteCount, long nowNanos) {
    long startNanos = Math.max(nextStartNanos, nowNanos - MAX_CREDIT_NANOS);
    nextStartNanos = startNanos + byteCount * SECONDS.toNanos(1) / bytesPerSecond;
    return startNanos;
  }
}
