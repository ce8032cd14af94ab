package io.flipstore.server.lookup.traffic;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Paces the lookups of batch callers, so that the time that interactive lookups wait for an event
 * loop and for the disk stays where it is without them. Without interactive lookups there is no
 * limit. Thread-safe. See journal/caller-limits.md.
 */
public final class BatchPacer {
  private static final long UPDATE_INTERVAL_NANOS = 20_000_000;
  private static final long IDLE_NANOS = 1_000_000_000;

  /** Makes up for timers that fire late. */
  private static final long MAX_CREDIT_NANOS = 500_000;

  // Where stalls decide the p99, that limit alone would let all other lookups slow down.
  private final QuantileLimit p90Limit = new QuantileLimit(0.1);
  private final QuantileLimit p99Limit = new QuantileLimit(0.01);

  private final LongAdder samples = new LongAdder();
  private final LongAdder startedKeys = new LongAdder();
  private final AtomicLong nextStartNanos;
  private final AtomicLong updateNanos;
  private long lastBatchNanos;

  public BatchPacer(long nowNanos) {
    nextStartNanos = new AtomicLong(nowNanos);
    updateNanos = new AtomicLong(nowNanos - IDLE_NANOS);
    lastBatchNanos = nowNanos - IDLE_NANOS;
  }

  public void recordInteractiveLatency(long latencyNanos, long nowNanos) {
    samples.increment();
    p90Limit.recordLatency(latencyNanos);
    p99Limit.recordLatency(latencyNanos);
    long previousNanos = updateNanos.get();
    if (nowNanos - previousNanos >= UPDATE_INTERVAL_NANOS
        && updateNanos.compareAndSet(previousNanos, nowNanos)) {
      updateRates((nowNanos - previousNanos) / 1e9, nowNanos);
    }
  }

  /** Returns whether the server has had interactive lookups in the last second. */
  public boolean isPacing(long nowNanos) {
    return nowNanos - updateNanos.get() < IDLE_NANOS;
  }

  /** Returns the rate that applies while it {@linkplain #isPacing is pacing}. */
  public double getKeysPerSecond() {
    return Math.min(p90Limit.getKeysPerSecond(), p99Limit.getKeysPerSecond());
  }

  /** Returns the time until batch lookups may start, or 0. */
  public long getDelayNanos(long nowNanos) {
    return isPacing(nowNanos) ? Math.max(0, nextStartNanos.get() - nowNanos) : 0;
  }

  public void recordBatchKeys(int keyCount, long nowNanos) {
    if (isPacing(nowNanos)) {
      startedKeys.add(keyCount);
      nextStartNanos.accumulateAndGet(nowNanos - MAX_CREDIT_NANOS, Math::max);
      nextStartNanos.addAndGet((long) (keyCount * 1e9 / getKeysPerSecond()));
    }
  }

  private synchronized void updateRates(double elapsedSeconds, long nowNanos) {
    long sampleCount = samples.sumThenReset();
    long batchKeyCount = startedKeys.sumThenReset();
    if (batchKeyCount > 0) {
      lastBatchNanos = nowNanos;
    }
    boolean isBatchIdle = nowNanos - lastBatchNanos >= IDLE_NANOS;
    p90Limit.updateRate(sampleCount, batchKeyCount, isBatchIdle, elapsedSeconds);
    p99Limit.updateRate(sampleCount, batchKeyCount, isBatchIdle, elapsedSeconds);
  }
}
