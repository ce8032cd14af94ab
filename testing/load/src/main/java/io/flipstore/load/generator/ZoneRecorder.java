package io.flipstore.load.generator;

import static java.util.Objects.requireNonNull;

import io.flipstore.load.generator.LoadTarget.Statistics;
import io.flipstore.load.history.Counts;
import io.flipstore.load.history.Histograms;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Connections;
import io.flipstore.load.history.HistoryEvent.FailureLatency;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryEvent.Traffic;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Accumulates the latencies and counters of one zone's clients. Thread-safe. */
final class ZoneRecorder {
  private static final String EMPTY_HISTOGRAM =
      Histograms.encodeHistogram(new Histogram(Histograms.SIGNIFICANT_DIGITS));

  private final String zone;
  private final List<LoadTarget> targets;
  private final Recorder latencyMicros =
      new Recorder(Histograms.MAX_MICROS, Histograms.SIGNIFICANT_DIGITS);
  private final Recorder sendDelayMicros =
      new Recorder(Histograms.MAX_MICROS, Histograms.SIGNIFICANT_DIGITS);
  private final Map<Long, Failures> failuresBySendSecond = new ConcurrentHashMap<>();
  private final AtomicLong pendingCount = new AtomicLong();
  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong absentCount = new AtomicLong();
  private final AtomicLong wrongCount = new AtomicLong();
  private final AtomicLong regressionCount = new AtomicLong();
  private Statistics drainedStatistics = Statistics.ZERO;

  ZoneRecorder(String zone, List<LoadTarget> targets) {
    this.zone = zone;
    this.targets = targets;
  }

  long getPendingCount() {
    return pendingCount.get();
  }

  void recordSend(long delayNanos) {
    pendingCount.incrementAndGet();
    recordNanos(sendDelayMicros, delayNanos);
  }

  void recordSuccess(long latencyNanos, int keyCount, int absentKeyCount) {
    recordNanos(latencyMicros, latencyNanos);
    answerCount.addAndGet(keyCount);
    absentCount.addAndGet(absentKeyCount);
    pendingCount.decrementAndGet();
  }

  void recordFailures(String errorType, long requestCount, long intendedNanos) {
    if (requestCount > 0) {
      long latencyNanos = System.nanoTime() - intendedNanos;
      failuresBySendSecond.compute(
          LoadClock.toEpochMillis(intendedNanos) / 1000,
          (_, existing) -> {
            Failures failures = existing == null ? new Failures() : existing;
            failures.countsByType.merge(errorType, requestCount, Long::sum);
            failures.maxLatencyNanos = Math.max(failures.maxLatencyNanos, latencyNanos);
            return failures;
          });
      pendingCount.addAndGet(-requestCount);
    }
  }

  void recordWrongAnswer() {
    wrongCount.incrementAndGet();
  }

  void recordRegression() {
    regressionCount.incrementAndGet();
  }

  /**
   * Adds what was recorded since the previous call to {@code events}, and returns the interval of
   * {@code epochSecond} among them.
   */
  synchronized Interval drainEvents(
      TargetKind kind, long epochSecond, long firstMeasuredSecond, List<HistoryEvent> events) {
    Statistics previous = drainedStatistics;
    Statistics total =
        targets.stream().map(LoadTarget::getStatistics).reduce(Statistics.ZERO, Statistics::plus);
    drainedStatistics = total;
    Counts counts =
        new Counts(
            answerCount.getAndSet(0),
            absentCount.getAndSet(0),
            wrongCount.getAndSet(0),
            regressionCount.getAndSet(0),
            total.hedgeCount() - previous.hedgeCount(),
            total.crossZoneCount() - previous.crossZoneCount());
    Map<String, Long> errorCounts = Map.of();
    for (long sendSecond : List.copyOf(failuresBySendSecond.keySet())) {
      Failures failures = requireNonNull(failuresBySendSecond.remove(sendSecond));
      events.add(new FailureLatency(kind, zone, sendSecond, failures.maxLatencyNanos / 1000));
      if (sendSecond == epochSecond) {
        errorCounts = failures.countsByType;
      } else {
        events.add(
            new Interval(
                kind,
                zone,
                sendSecond,
                sendSecond < firstMeasuredSecond,
                EMPTY_HISTOGRAM,
                failures.countsByType,
                Counts.ZERO,
                0));
      }
    }
    Histogram sendDelays = sendDelayMicros.getIntervalHistogram();
    events.add(
        new Traffic(
            kind,
            zone,
            epochSecond,
            total.lookupCount() - previous.lookupCount(),
            total.requestCount() - previous.requestCount(),
            Histograms.encodeHistogram(sendDelays)));
    if (kind == TargetKind.LOOKUP) {
      events.add(new Connections(epochSecond, targets.size(), total.connectionCount()));
    }
    Interval interval =
        new Interval(
            kind,
            zone,
            epochSecond,
            epochSecond < firstMeasuredSecond,
            Histograms.encodeHistogram(latencyMicros.getIntervalHistogram()),
            errorCounts,
            counts,
            sendDelays.getMaxValue());
    events.add(interval);
    return interval;
  }

  private static void recordNanos(Recorder recorder, long nanos) {
    recorder.recordValue(Math.clamp(Math.ceilDiv(nanos, 1000), 0, Histograms.MAX_MICROS));
  }

  /** The failed requests of one second. Guarded by its entry in {@code failuresBySendSecond}. */
  private static final class Failures {
    final Map<String, Long> countsByType = new TreeMap<>();
    long maxLatencyNanos;
  }
}
