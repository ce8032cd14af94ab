package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sizes and spaces the transfer operations of one disk, within the server's budget. Thread-safe.
 */
public final class DiskPacer {
  /** The size of the operations at low rates. Smaller ones only cost more CPU. */
  public static final int MIN_OPERATION_BYTES = 256 << 10;

  /** A read may wait for a whole write, so the rate is set through the size of the writes. */
  private static final long OPERATIONS_PER_SECOND = 1000;

  /** An operation that takes longer no longer blocks others, such as the reads for a peer. */
  private static final long PERMIT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** One read, write or truncation. */
  @FunctionalInterface
  public interface DiskOperation {
    void run() throws IOException;
  }

  /** One operation runs at a time, so a lookup never waits behind several. */
  private final Semaphore operationPermit = new Semaphore(1);

  private final RateLimiter limiter;
  private final RateLimiter serverBudget;
  private volatile long permitAcquiredAtNanos = System.nanoTime();
  private final AtomicBoolean hasTransferred = new AtomicBoolean();

  public DiskPacer(long bytesPerSecond, RateLimiter serverBudget) {
    limiter = new RateLimiter(bytesPerSecond);
    this.serverBudget = serverBudget;
  }

  public long getBytesPerSecond() {
    return Math.min(limiter.getBytesPerSecond(), serverBudget.getBytesPerSecond());
  }

  public void setBytesPerSecond(long bytesPerSecond) {
    limiter.setBytesPerSecond(bytesPerSecond);
  }

  void markTransfer() {
    hasTransferred.set(true);
  }

  /** Returns whether an operation has run since the previous call. */
  boolean takeTransferMark() {
    return hasTransferred.getAndSet(false) || operationPermit.availablePermits() == 0;
  }

  /** Returns the preferred size of the next read or write. */
  public long getOperationBytes() {
    return Math.max(1, getBytesPerSecond() / OPERATIONS_PER_SECOND / MIN_OPERATION_BYTES)
        * MIN_OPERATION_BYTES;
  }

  /** Waits until {@code costBytes} may be transferred, and runs {@code operation}. */
  public void runOperation(long costBytes, DiskOperation operation) throws IOException {
    serverBudget.acquireBytes(costBytes);
    limiter.acquireBytes(costBytes);
    boolean hasPermit = acquirePermit();
    try {
      operation.run();
    } finally {
      markTransfer();
      if (hasPermit) {
        operationPermit.release();
      }
    }
  }

  /** Returns false if a hung operation holds the permit. */
  private boolean acquirePermit() throws InterruptedIOException {
    try {
      long remainingNanos;
      do {
        remainingNanos = permitAcquiredAtNanos + PERMIT_TIMEOUT_NANOS - System.nanoTime();
        if (operationPermit.tryAcquire(remainingNanos, NANOSECONDS)) {
          permitAcquiredAtNanos = System.nanoTime();
          return true;
        }
      } while (remainingNanos > 0);
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
