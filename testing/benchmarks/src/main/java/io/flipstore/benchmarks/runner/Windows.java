package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Divides the steps of a measurement into labelled windows. */
final class Windows {
  /** Servers close files, and delete small ones, just after a swap has ended. */
  static final long SWAP_CLEANUP_MILLIS = 2000;

  private Windows() {}

  /** Windows start with their step, and a remainder of under half a window joins the last one. */
  static List<TimeRange> createWindows(List<TimeRange> steps, List<Swap> swaps, Settings settings) {
    List<TimeRange> external =
        settings.getList("ranges").stream().map(Windows::parseRange).toList();
    int windowSeconds = settings.getInt("window");
    return Stream.concat(
            steps.stream()
                .flatMap(step -> splitRange(step, swaps, windowSeconds))
                .filter(window ->
                    external.stream()
                        .noneMatch(range ->
                            range.overlapsMillis(
                                window.startSecond() * 1000, window.endSecond() * 1000))),
            external.stream().flatMap(range -> splitRange(range, swaps, windowSeconds)))
        .toList();
  }

  private static Stream<TimeRange> splitRange(
      TimeRange range, List<Swap> swaps, int windowSeconds) {
    List<TimeRange> windows = new ArrayList<>();
    for (long start = range.startSecond();
        start < range.endSecond();
        start = windows.getLast().endSecond()) {
      long end =
          2 * (range.endSecond() - start) < 3L * windowSeconds
              ? range.endSecond()
              : start + windowSeconds;
      TimeRange window = new TimeRange(range.kind(), range.label(), start, end);
      boolean isDuringSwap =
          swaps.stream()
              .anyMatch(swap ->
                  window.overlapsMillis(
                      swap.startMillis(), swap.endMillis() + SWAP_CLEANUP_MILLIS));
      windows.add(
          range.label().isEmpty()
              ? new TimeRange(range.kind(), isDuringSwap ? "swap" : "steady", start, end)
              : window);
    }
    return windows.stream();
  }

  private static TimeRange parseRange(String text) {
    Matcher fields = Pattern.compile("([^:]+):([0-9]+)(?:\\.[0-9]*)?:([0-9]+)").matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "Invalid range '" + text + "': expected LABEL:EPOCH_SECOND:SECONDS");
    }
    long start = Long.parseLong(fields.group(2));
    return new TimeRange(
        TargetKind.LOOKUP, fields.group(1), start, start + Long.parseLong(fields.group(3)));
  }
}
