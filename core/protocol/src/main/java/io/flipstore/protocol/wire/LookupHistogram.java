package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The latency of calls and the results of their keys. A batch is one call, and a failed call has
 * the latency after which it failed. Not thread-safe.
 */
public final class LookupHistogram {
  /**
   * Inclusive bounds from 100 us to 10 s, with 2 ms and 5 ms among them. Part of the wire format.
   */
  private static final long[] UPPER_BOUNDS_NANOS =
      LongStream.iterate(1_000, scale -> 10 * scale)
          .limit(6)
          .flatMap(scale ->
              LongStream.of(100, 125, 150, 200, 250, 300, 400, 500, 600, 800)
                  .map(step -> step * scale))
          .limit(51)
          .toArray();

  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = UPPER_BOUNDS_NANOS.length + 1;

  /** Divides every bound, so that a table replaces the binary search up to 10 ms. */
  private static final long TABLE_STEP_NANOS = 25_000;

  private static final int[] BUCKET_TABLE =
      IntStream.rangeClosed(1, 400).map(step -> searchBucket(step * TABLE_STEP_NANOS)).toArray();

  /** Sums saturate here, so that the total of all buckets fits in a long. */
  private static final long MAX_SUM = 1L << 57;

  /** About 35 minutes of a cluster's target load of 2 million lookups per second. */
  private static final long MAX_REPORTED_COUNT = 1L << 32;

  private static final double MAX_REPORTED_LATENCY_SECONDS = 86_400;

  private final long[] callCounts = new long[BUCKET_COUNT];
  private long totalMicros;
  private long hitCount;
  private long absentCount;
  private long errorCount;

  public static double getUpperBoundSeconds(int bucket) {
    return bucket < UPPER_BOUNDS_NANOS.length
        ? UPPER_BOUNDS_NANOS[bucket] / 1e9
        : Double.POSITIVE_INFINITY;
  }

  /** Records one call, with the number of its keys that had each result. */
  public void recordCall(
      long latencyNanos, int hitKeyCount, int absentKeyCount, int failedKeyCount) {
    long nanos = Math.max(1, latencyNanos);
    long step = (nanos - 1) / TABLE_STEP_NANOS;
    callCounts[step < BUCKET_TABLE.length ? BUCKET_TABLE[(int) step] : searchBucket(nanos)]++;
    totalMicros += nanos / 1000;
    hitCount += hitKeyCount;
    absentCount += absentKeyCount;
    errorCount += failedKeyCount;
  }

  public void addCounts(LookupHistogram other) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      callCounts[bucket] = addSaturating(callCounts[bucket], other.callCounts[bucket]);
    }
    totalMicros = addSaturating(totalMicros, other.totalMicros);
    hitCount = addSaturating(hitCount, other.hitCount);
    absentCount = addSaturating(absentCount, other.absentCount);
    errorCount = addSaturating(errorCount, other.errorCount);
  }

  /** Returns whether one report can hold these counts, and their buckets the total latency. */
  public boolean isPlausibleReport() {
    double maxTotalSeconds = 0;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      maxTotalSeconds +=
          callCounts[bucket] * Math.min(getUpperBoundSeconds(bucket), MAX_REPORTED_LATENCY_SECONDS);
    }
    long callCount = getCallCount();
    return callCount > 0
        && callCount <= MAX_REPORTED_COUNT
        && hitCount + absentCount + errorCount <= MAX_REPORTED_COUNT
        && totalMicros / 1e6 <= maxTotalSeconds + 1;
  }

  /** Adds the counts to the entry of {@code key} in {@code totals}, which is created if absent. */
  public <K> void addTo(Map<K, LookupHistogram> totals, K key) {
    totals.computeIfAbsent(key, unused -> new LookupHistogram()).addCounts(this);
  }

  /** Returns a copy of the number of calls in each bucket. */
  public long[] getCallCounts() {
    return callCounts.clone();
  }

  public long getCallCount() {
    long total = 0;
    for (long count : callCounts) {
      total += count;
    }
    return total;
  }

  public long getTotalMicros() {
    return totalMicros;
  }

  public long getHitCount() {
    return hitCount;
  }

  public long getAbsentCount() {
    return absentCount;
  }

  public long getErrorCount() {
    return errorCount;
  }

  /** Interpolates linearly within a bucket. Returns 0 without calls, and at most 10 seconds. */
  public int computeQuantileMicros(double quantile) {
    double rank = quantile * getCallCount();
    long lowerNanos = 0;
    for (int bucket = 0; bucket < UPPER_BOUNDS_NANOS.length && rank > 0; bucket++) {
      long upperNanos = UPPER_BOUNDS_NANOS[bucket];
      if (rank <= callCounts[bucket]) {
        return (int) ((lowerNanos + (upperNanos - lowerNanos) * rank / callCounts[bucket]) / 1000);
      }
      rank -= callCounts[bucket];
      lowerNanos = upperNanos;
    }
    return (int) (lowerNanos / 1000);
  }

  /** Returns a compact copy, for {@link #fromBytes}. */
  public byte[] toBytes() {
    ByteBuf out = Unpooled.buffer();
    writeCounts(out);
    return ByteBufUtil.getBytes(out);
  }

  public static LookupHistogram fromBytes(byte[] bytes) {
    return readCounts(Unpooled.wrappedBuffer(bytes));
  }

  /** Writes the four totals, the number of non-empty buckets, and the index and count of each. */
  void writeCounts(ByteBuf out) {
    Fields.writeVarlong(out, totalMicros);
    Fields.writeVarlong(out, hitCount);
    Fields.writeVarlong(out, absentCount);
    Fields.writeVarlong(out, errorCount);
    int sizeIndex = out.writerIndex();
    out.writeByte(0);
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (callCounts[bucket] != 0) {
        Fields.writeVarlong(out.writeByte(bucket), callCounts[bucket]);
        out.setByte(sizeIndex, out.getByte(sizeIndex) + 1);
      }
    }
  }

  static LookupHistogram readCounts(ByteBuf in) {
    LookupHistogram histogram = new LookupHistogram();
    histogram.totalMicros = Fields.readVarlong(in);
    histogram.hitCount = Fields.readVarlong(in);
    histogram.absentCount = Fields.readVarlong(in);
    histogram.errorCount = Fields.readVarlong(in);
    for (int remaining = Fields.readCount(in); remaining > 0; remaining--) {
      int bucket = Fields.readVarint(in);
      if (bucket >= BUCKET_COUNT) {
        throw new ProtocolException(
            "Latency bucket is " + bucket + ", expected less than " + BUCKET_COUNT);
      }
      histogram.callCounts[bucket] = Fields.readVarlong(in);
    }
    return histogram;
  }

  private static long addSaturating(long first, long second) {
    return Math.min(first + second, MAX_SUM);
  }

  private static int searchBucket(long nanos) {
    int index = Arrays.binarySearch(UPPER_BOUNDS_NANOS, nanos);
    return index >= 0 ? index : -index - 1;
  }
}
