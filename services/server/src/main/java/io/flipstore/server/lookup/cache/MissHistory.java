package io.flipstore.server.lookup.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * Estimates how many disk reads a larger cache would save. It simulates that cache with
 * fingerprints, for a sample of the keys that is chosen by their hash, and counts the reads that
 * find theirs. {@link #recordRead} is thread-safe; a lost update only changes the estimate.
 */
final class MissHistory {
  private static final int INDEX_BITS = 14;
  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  /** Fewer repeats, multiplied by the sampling interval, would be noise. */
  private static final int MIN_REPEAT_COUNT = 16;

  private final int[] fingerprints = new int[1 << INDEX_BITS];
  private final LongAdder repeatCount = new LongAdder();
  private final long samplingMask;
  private long windowStartNanos = System.nanoTime();
  private double repeatsPerSecond;

  MissHistory(long simulatedEntryCount) {
    samplingMask = Long.highestOneBit(Math.max(1, simulatedEntryCount >> INDEX_BITS)) - 1;
  }

  void recordRead(long fileId, long hash) {
    long mixed = (hash + fileId) * 0x9E37_79B9_7F4A_7C15L;
    if (((mixed >>> Integer.SIZE) & samplingMask) == 0) {
      int index = (int) (mixed >>> (Long.SIZE - INDEX_BITS));
      if (fingerprints[index] == (int) mixed) {
        repeatCount.increment();
      }
      fingerprints[index] = (int) mixed;
    }
  }

  /** Returns the estimate of the last complete window. For one thread. */
  double estimateSavedReadsPerSecond(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      repeatsPerSecond = 0;
      if (repeatCount.sum() >= MIN_REPEAT_COUNT || elapsedNanos >= 6 * WINDOW_NANOS) {
        long count = repeatCount.sumThenReset();
        repeatsPerSecond = count < MIN_REPEAT_COUNT ? 0 : count * 1e9 / elapsedNanos;
        windowStartNanos = nowNanos;
      }
    }
    return repeatsPerSecond * (samplingMask + 1);
  }
}
