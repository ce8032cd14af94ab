package io.flipstore.coordinator.latency;

import io.flipstore.protocol.wire.LookupHistogram;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The lookups of one table from one zone in one interval.
 *
 * @param p90Micros like {@code p99Micros}, that of the interval's worst 10-second window
 * @param hitCount a number of keys, like {@code absentCount} and {@code errorCount}
 */
public record LatencyPoint(
    long startAtMillis,
    int p90Micros,
    int p99Micros,
    long callCount,
    long hitCount,
    long absentCount,
    long errorCount) {
  static final long WINDOW_MILLIS = 10_000;

  static LatencyPoint fromHistogram(long startAtMillis, LookupHistogram histogram) {
    return new LatencyPoint(
        startAtMillis,
        histogram.computeQuantileMicros(0.9),
        histogram.computeQuantileMicros(0.99),
        histogram.getCallCount(),
        histogram.getHitCount(),
        histogram.getAbsentCount(),
        histogram.getErrorCount());
  }

  LatencyPoint addWindow(LatencyPoint window) {
    return new LatencyPoint(
        startAtMillis,
        Math.max(p90Micros, window.p90Micros),
        Math.max(p99Micros, window.p99Micros),
        callCount + window.callCount,
        hitCount + window.hitCount,
        absentCount + window.absentCount,
        errorCount + window.errorCount);
  }

  /** Returns the more complete of two coordinators' points for one interval. */
  LatencyPoint selectMoreComplete(LatencyPoint other) {
    return other.callCount > callCount ? other : this;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(startAtMillis);
    output.writeInt(p90Micros);
    output.writeInt(p99Micros);
    output.writeLong(callCount);
    output.writeLong(hitCount);
    output.writeLong(absentCount);
    output.writeLong(errorCount);
  }

  static LatencyPoint readFrom(DataInputStream input) throws IOException {
    return new LatencyPoint(
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong());
  }
}
