package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.server.lookup.socket.PacketStatistics;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Counts of a {@code LookupServer} since its start. Thread-safe. */
public final class LookupStatistics {
  private static final long SLOW_READ_NANOS = 2_000_000;

  private static final long MIN_STALL_NANOS = 1_000_000;
  private static final long MAX_LATENCY_MICROS = 60_000_000;

  /** The time from a lookup's arrival to the end of its block read, over one sampling interval. */
  public record ReadLatency(long readCount, long p50Micros, long p90Micros, long p99Micros) {}

  public final PacketStatistics packets = new PacketStatistics();

  final LongAdder lookups = new LongAdder();
  final LongAdder cacheHits = new LongAdder();
  final LongAdder residentHits = new LongAdder();
  final LongAdder diskReads = new LongAdder();
  private final LongAdder slowReads = new LongAdder();
  final LongAdder connections = new LongAdder();
  private final LongAdder loopStalls = new LongAdder();
  private final LongAdder loopStallNanos = new LongAdder();
  private final Map<ErrorCode, LongAdder> errors = new EnumMap<>(ErrorCode.class);
  private final Recorder readLatencies = new Recorder(MAX_LATENCY_MICROS, 2);
  private Histogram interval = readLatencies.getIntervalHistogram();

  LookupStatistics() {
    for (ErrorCode code : ErrorCode.values()) {
      errors.put(code, new LongAdder());
    }
  }

  public long getLookupCount() {
    return lookups.sum();
  }

  public long getCacheHitCount() {
    return cacheHits.sum();
  }

  /** Returns the count of lookups that a file's blocks or filter in memory answered. */
  public long getResidentHitCount() {
    return residentHits.sum();
  }

  public long getDiskReadCount() {
    return diskReads.sum();
  }

  /** Returns the count of connections that are open now. */
  public long getConnectionCount() {
    return connections.sum();
  }

  public long getErrorCount(ErrorCode code) {
    return Objects.requireNonNull(errors.get(code)).sum();
  }

  /** Returns the latency of the reads that ended since the previous call. */
  public synchronized ReadLatency sampleReadLatency() {
    interval = readLatencies.getIntervalHistogram(interval);
    return new ReadLatency(
        interval.getTotalCount(),
        interval.getValueAtPercentile(50),
        interval.getValueAtPercentile(90),
        interval.getValueAtPercentile(99));
  }

  /** Returns how often tasks kept a lookup loop from its sockets for 1 ms or more. */
  public long getLoopStallCount() {
    return loopStalls.sum();
  }

  /** Returns the total length of those stalls. */
  public double getLoopStallSeconds() {
    return loopStallNanos.sum() / 1e9;
  }

  public void recordTaskTime(long nanos) {
    // The tasks that start a loop run before any client can wait for it.
    if (nanos >= MIN_STALL_NANOS && connections.sum() > 0) {
      loopStalls.increment();
      loopStallNanos.add(nanos);
    }
  }

  void recordError(ErrorCode code) {
    Objects.requireNonNull(errors.get(code)).increment();
  }

  /** Returns the count of lookups that waited more than 2 ms for their block read. */
  public long getSlowReadCount() {
    return slowReads.sum();
  }

  void recordReadLatency(long nanos) {
    if (nanos > SLOW_READ_NANOS) {
      slowReads.increment();
    }
    readLatencies.recordValue(Math.clamp(nanos / 1000, 0, MAX_LATENCY_MICROS));
  }
}
