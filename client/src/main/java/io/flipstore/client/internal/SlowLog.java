package io.flipstore.client.internal;

import io.flipstore.client.FlipstoreException;
import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.internal.retry.CallTracer;
import io.flipstore.client.internal.retry.Request;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Explains at most one slow call in each interval, and counts the others. Thread-safe. */
final class SlowLog {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A batch is slow only if it exceeds the threshold once for each of these many keys. */
  private static final int KEYS_PER_THRESHOLD = 1000;

  private final long thresholdNanos;
  private final Consumer<Line> writer;
  private final AtomicLong nextLineNanos;
  private final AtomicLong omittedCount = new AtomicLong();

  /** Formatted only when it is written, which need not be on the event loop. */
  record Line(
      String table,
      int keyCount,
      @Nullable String failureType,
      CallTrace trace,
      long omittedCount) {
    @Override
    public String toString() {
      return "Slow lookup of %d %s in table '%s' %s %s. Servers: %s. Slow lookups omitted since the previous line: %d"
          .formatted(
              keyCount,
              keyCount == 1 ? "key" : "keys",
              table,
              failureType == null ? "took" : "failed with " + failureType + " after",
              trace.describeTimes(),
              trace.describeAttempts(),
              omittedCount);
    }
  }

  /** A {@code threshold} of zero turns the log off. */
  SlowLog(Duration threshold, Consumer<Line> writer, long nowNanos) {
    thresholdNanos = threshold.isZero() ? Long.MAX_VALUE : threshold.toNanos();
    this.writer = writer;
    nextLineNanos = new AtomicLong(nowNanos);
  }

  void recordCall(Request<?> request, @Nullable FlipstoreException failure, long nowNanos) {
    long latencyNanos = nowNanos - request.startNanos;
    if (latencyNanos < thresholdNanos
        || latencyNanos / (1 + (request.keys.length - 1) / KEYS_PER_THRESHOLD) < thresholdNanos) {
      return;
    }
    long dueNanos = nextLineNanos.get();
    if (nowNanos - dueNanos < 0
        || !nextLineNanos.compareAndSet(dueNanos, nowNanos + INTERVAL_NANOS)) {
      omittedCount.incrementAndGet();
      return;
    }
    writer.accept(
        new Line(
            request.table,
            request.keys.length,
            failure == null ? null : failure.getClass().getSimpleName(),
            CallTracer.traceCall(request, failure == null, nowNanos),
            omittedCount.getAndSet(0)));
  }
}
