package io.flipstore.load.check;

import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.CpuUsage;
import io.flipstore.load.history.HistoryEvent.Deletion;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results of all load processes of one kind. Only {@code warmUp} covers the warm-up.
 *
 * @param worstSteady for each percentile, the highest value of any window and zone outside swaps
 * @param worstSwap the same during swaps
 * @param answersPerCpuSecond per CPU-second of the load processes, checking included
 */
public record LoadSummary(
    RequestTotals totals,
    RequestTotals warmUp,
    long durationSeconds,
    @Nullable Latency worstSteady,
    @Nullable Latency worstSwap,
    double cpuSeconds,
    double answersPerCpuSecond,
    List<Window> windows) {

  static LoadSummary summarizeLoad(
      History history, TargetKind kind, int windowSeconds, List<Publish> swaps) {
    List<Interval> intervals =
        history.getEvents(Interval.class).stream()
            .filter(interval -> interval.kind() == kind)
            .toList();
    List<Interval> measured = intervals.stream().filter(interval -> !interval.isWarmUp()).toList();
    List<Window> windows =
        Window.groupIntervals(measured, windowSeconds, swaps, history.getEvents(Deletion.class));
    List<CpuUsage> usages =
        history.getEvents(CpuUsage.class).stream().filter(usage -> usage.kind() == kind).toList();
    double cpuSeconds = usages.stream().mapToDouble(CpuUsage::cpuSeconds).sum();
    return new LoadSummary(
        RequestTotals.sumIntervals(measured),
        RequestTotals.sumIntervals(intervals.stream().filter(Interval::isWarmUp).toList()),
        windows.isEmpty() ? 0 : windows.getLast().endSecond() - windows.getFirst().startSecond(),
        findWorstLatency(windows.stream().filter(window -> !window.isDuringSwap())),
        findWorstLatency(windows.stream().filter(Window::isDuringSwap)),
        cpuSeconds,
        cpuSeconds == 0 ? 0 : usages.stream().mapToLong(CpuUsage::answerCount).sum() / cpuSeconds,
        windows);
  }

  /** Returns the epoch second at which warm-up ended, or 0 if there was no load. */
  long getStartSecond() {
    return windows.isEmpty() ? 0 : windows.getFirst().startSecond();
  }

  private static @Nullable Latency findWorstLatency(Stream<Window> windows) {
    return windows
        .map(window -> window.totals().latencyMillis())
        .reduce(Latency::combineWorst)
        .orElse(null);
  }
}
