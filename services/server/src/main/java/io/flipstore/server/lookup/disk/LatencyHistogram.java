package io.flipstore.server.lookup.disk;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * Cumulative counts of latencies, in 8 buckets per power of two from 32 us to 131 ms. It is small
 * enough to be read every few milliseconds. Thread-safe.
 */
public final class LatencyHistogram {
  public static final int BUCKET_COUNT = 96;

  private static final int MIN_EXPONENT = 15;
  private static final int MANTISSA_BITS = 3;
  private static final int MANTISSA_MASK = (1 << MANTISSA_BITS) - 1;

  private final LongAdder[] counts = new LongAdder[BUCKET_COUNT];

  public LatencyHistogram() {
    Arrays.setAll(counts, _ -> new LongAdder());
  }

  /** Returns the exclusive upper bound of {@code bucket}. The last bucket also has all beyond. */
  public static long getUpperBoundNanos(int bucket) {
    long mantissa = (1L << MANTISSA_BITS) + (bucket & MANTISSA_MASK) + 1;
    return mantissa << ((bucket >> MANTISSA_BITS) + MIN_EXPONENT - MANTISSA_BITS);
  }

  public void recordLatency(long latencyNanos) {
    long nanos = Math.max(latencyNanos, 1L << MIN_EXPONENT);
    int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(nanos);
    int mantissa = (int) (nanos >> (exponent - MANTISSA_BITS)) & MANTISSA_MASK;
    int bucket = ((exponent - MIN_EXPONENT) << MANTISSA_BITS) + mantissa;
    counts[Math.min(bucket, BUCKET_COUNT - 1)].increment();
  }

  public long getCount(int bucket) {
    return counts[bucket].sum();
  }
}
