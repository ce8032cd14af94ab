package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Sizes and spaces the transfer operations of one disk, at the rate of a {@link RateController} and
 * within the server's budget. Thread-safe.
 */
public final class TransferPacer {
  /** The size of the operations at low rates. Smaller ones only cost more CPU. */
  public static final int MIN_OPERATION_BYTES = 128 << 10;

  /** A read may wait for a whole write, so the rate is set through the size of the writes. */
  private static final long OPERATIONS_PER_SECOND = 700;

  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(2);

  /** Reads that end this soon after an operation may have waited for it. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(5);

  // Transfers pause once per period, so that the baseline stays current.
  private static final long BASELINE_PERIOD_NANOS = MILLISECONDS.toNanos(1000);
  private static final long BASELINE_PAUSE_NANOS = MILLISECONDS.toNanos(30);

  /** One read, write or truncation. */
  @FunctionalInterface
  public interface DiskOperation {
    void run() throws IOException;
  }

  private final RateLimiter limiter = new RateLimiter(RateLimiter.UNLIMITED);
  private final long[] sampledCounts = new long[LatencyHistogram.BUCKET_COUNT];
  private final long[] intervalCounts = new long[LatencyHistogram.BUCKET_COUNT];

  /** One operation runs at a time, so a read never waits behind several. */
  private final Semaphore operationPermit = new Semaphore(1);

  private final LatencyHistogram readLatencies;
  private final RateLimiter serverBudget;
  private final RateController controller;
  private final boolean isAdaptive;

  private long sampledAtNanos = System.nanoTime();
  private long settledAtNanos = sampledAtNanos;
  private long pauseStartNanos = sampledAtNanos + BASELINE_PERIOD_NANOS;
  private long intervalBytes;
  private int runningCount;
  private long requiredBytesPerSecond;

  public TransferPacer(
      ServerSettings settings, LatencyHistogram readLatencies, RateLimiter serverBudget) {
    this(
        settings.pacing() == ServerSettings.Pacing.ADAPTIVE,
        new RateController(settings.readLatencyTarget()),
        readLatencies,
        serverBudget);
  }

  /** Returns a pacer for work that is slow enough to be part of the baseline. */
  public static TransferPacer createFixed(long bytesPerSecond, RateLimiter serverBudget) {
    TransferPacer pacer =
        new TransferPacer(false, new RateController(null), new LatencyHistogram(), serverBudget);
    pacer.limiter.setBytesPerSecond(bytesPerSecond);
    return pacer;
  }

  private TransferPacer(
      boolean isAdaptive,
      RateController controller,
      LatencyHistogram readLatencies,
      RateLimiter serverBudget) {
    this.isAdaptive = isAdaptive;
    this.controller = controller;
    this.readLatencies = readLatencies;
    this.serverBudget = serverBudget;
    applyRate();
  }

  public long getBytesPerSecond() {
    return Math.min(limiter.getBytesPerSecond(), serverBudget.getBytesPerSecond());
  }

  /** Returns the preferred size of the next read or write. */
  public long getOperationBytes() {
    return Math.max(1, getBytesPerSecond() / OPERATIONS_PER_SECOND / MIN_OPERATION_BYTES)
        * MIN_OPERATION_BYTES;
  }

  /** Sets the rate that the deadlines need. Call it every few seconds, also while idle. */
  public synchronized void setRequiredRate(long bytesPerSecond) {
    requiredBytesPerSecond = bytesPerSecond;
    sampleReads(System.nanoTime());
    applyRate();
  }

  /** Waits until {@code costBytes} may be transferred, and runs {@code operation}. */
  public void runOperation(long costBytes, DiskOperation operation) throws IOException {
    while (isBaselinePause()) {
      LockSupport.parkNanos(SETTLE_NANOS);
    }
    serverBudget.acquireBytes(costBytes);
    limiter.acquireBytes(costBytes);
    try {
      operationPermit.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    beginOperation(costBytes);
    try {
      operation.run();
    } finally {
      operationPermit.release();
      endOperation();
    }
  }

  private synchronized boolean isBaselinePause() {
    long nowNanos = System.nanoTime();
    sampleReads(nowNanos);
    if (nowNanos - pauseStartNanos >= BASELINE_PAUSE_NANOS) {
      pauseStartNanos = nowNanos + BASELINE_PERIOD_NANOS;
    }
    return isAdaptive && nowNanos - pauseStartNanos >= 0;
  }

  private synchronized void beginOperation(long costBytes) {
    intervalBytes += costBytes;
    runningCount++;
  }

  private synchronized void endOperation() {
    runningCount--;
    settledAtNanos = System.nanoTime() + SETTLE_NANOS;
  }

  private void sampleReads(long nowNanos) {
    long durationNanos = nowNanos - sampledAtNanos;
    if (!isAdaptive || durationNanos < SAMPLE_NANOS) {
      return;
    }
    for (int bucket = 0; bucket < sampledCounts.length; bucket++) {
      intervalCounts[bucket] = readLatencies.getCount(bucket) - sampledCounts[bucket];
      sampledCounts[bucket] += intervalCounts[bucket];
    }
    if (runningCount == 0 && sampledAtNanos - settledAtNanos >= 0) {
      controller.addIdleInterval(intervalCounts, durationNanos);
    } else {
      controller.addTransferInterval(intervalCounts, intervalBytes, durationNanos);
    }
    sampledAtNanos = nowNanos;
    intervalBytes = 0;
    applyRate();
  }

  private void applyRate() {
    if (isAdaptive) {
      limiter.setBytesPerSecond(Math.max(controller.getBytesPerSecond(), requiredBytesPerSecond));
    }
  }
}
