package io.flipstore.server.lookup.traffic;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one server may still admit for a token with a rate. Thread-safe.
 *
 * <p>The quota is renewed at each whole second of the wall clock. All servers therefore admit a
 * caller that is over its rate at the same time, and its batches succeed or fail as a whole. With a
 * continuous refill, nearly every batch would lose a key at some server.
 *
 * <p>Until the leader assigns a share, one server may admit the whole rate, as one hot key needs.
 */
final class RateQuota {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** An unused share carries over up to this, which absorbs the variance of a server's traffic. */
  private static final double MAX_CREDIT_SECONDS = 3;

  private static final double MIN_MAX_CREDIT = 2;

  final long maxKeysPerSecond;
  private final LongSupplier epochMillisClock;
  private final AtomicLong remainingCount = new AtomicLong();
  private volatile long windowEndNanos = Long.MIN_VALUE;
  private volatile double shareKeysPerSecond;
  private double fractionalCredit;

  RateQuota(long maxKeysPerSecond, LongSupplier epochMillisClock) {
    this.maxKeysPerSecond = maxKeysPerSecond;
    this.epochMillisClock = epochMillisClock;
    shareKeysPerSecond = (double) maxKeysPerSecond;
  }

  /** Sets the quota of the following seconds. Null restores the whole rate. */
  void setShare(@Nullable Double keysPerSecond) {
    shareKeysPerSecond = keysPerSecond == null ? (double) maxKeysPerSecond : keysPerSecond;
  }

  boolean tryAcquireKey(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      startWindow(nowNanos);
    }
    return remainingCount.get() > 0 && remainingCount.getAndDecrement() > 0;
  }

  void releaseKey() {
    remainingCount.incrementAndGet();
  }

  private synchronized void startWindow(long nowNanos) {
    if (nowNanos < windowEndNanos) {
      return;
    }
    long endNanos = nowNanos + (1000 - epochMillisClock.getAsLong() % 1000) * NANOS_PER_MILLI;
    double windowCount = Math.rint(((double) endNanos - (double) windowEndNanos) / 1e9);
    double share = shareKeysPerSecond;
    double credit =
        Math.min(
            Math.min(
                (double) maxKeysPerSecond, Math.max(MAX_CREDIT_SECONDS * share, MIN_MAX_CREDIT)),
            (double) Math.max(0, remainingCount.get()) + fractionalCredit + share * windowCount);
    fractionalCredit = credit % 1;
    remainingCount.set((long) credit);
    windowEndNanos = endNanos;
  }
}
