package io.flipstore.load.generator;

import io.flipstore.load.generator.LoadTarget.Statistics;
import io.flipstore.load.history.Counts;
import io.flipstore.load.history.Histograms;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Recorder;

/** Accumulates the latencies and counters of one zone's clients. Thread-safe. */
final class ZoneRecorder {
  private final String zone;
  private final List<LoadTarget> targets;
  private final Recorder latencyMicros =
      new Recorder(Histograms.MAX_MICROS, Histograms.SIGNIFICANT_DIGITS);
  private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
  private final AtomicLong pendingCount = new AtomicLong();
  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong absentCount = new AtomicLong();
  private final AtomicLong wrongCount = new AtomicLong();
  private final AtomicLong regressionCount = new AtomicLong();
  private final AtomicLong maxSendDelayNanos = new AtomicLong();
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
    if (delayNanos > maxSendDelayNanos.get()) {
      maxSendDelayNanos.accumulateAndGet(delayNanos, Math::max);
    }
  }

  void recordSuccess(long latencyNanos, int keyCount, int absentKeyCount) {
    latencyMicros.recordValue(Math.min(Math.ceilDiv(latencyNanos, 1000), Histograms.MAX_MICROS));
    answerCount.addAndGet(keyCount);
    absentCount.addAndGet(absentKeyCount);
    pendingCount.decrementAndGet();
  }

  void recordFailures(String errorType, long requestCount) {
    if (requestCount > 0) {
      errorCounts.merge(errorType, requestCount, Long::sum);
      pendingCount.addAndGet(-requestCount);
    }
  }

  void recordWrongAnswer() {
    wrongCount.incrementAndGet();
  }

  void recordRegression() {
    regressionCount.incrementAndGet();
  }

  /** Returns what was recorded since the previous call. */
  synchronized Interval drainInterval(TargetKind kind, long epochSecond, boolean isWarmUp) {
    Map<String, Long> errors = new TreeMap<>();
    errorCounts.keySet().forEach(type -> errors.put(type, errorCounts.remove(type)));
    List<Statistics> statistics = targets.stream().map(LoadTarget::getStatistics).toList();
    Statistics total =
        new Statistics(
            statistics.stream().mapToLong(Statistics::hedgeCount).sum(),
            statistics.stream().mapToLong(Statistics::crossZoneCount).sum());
    Counts counts =
        new Counts(
            answerCount.getAndSet(0),
            absentCount.getAndSet(0),
            wrongCount.getAndSet(0),
            regressionCount.getAndSet(0),
            total.hedgeCount() - drainedStatistics.hedgeCount(),
            total.crossZoneCount() - drainedStatistics.crossZoneCount());
    drainedStatistics = total;
    String histogram = Histograms.encodeHistogram(latencyMicros.getIntervalHistogram());
    return new Interval(
        kind,
        zone,
        epochSecond,
        isWarmUp,
        histogram,
        errors,
        counts,
        maxSendDelayNanos.getAndSet(0) / 1000);
  }
}
