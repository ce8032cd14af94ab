package io.flipstore.load.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.flipstore.load.history.HistoryEvent.Deletion;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.Publish;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** The requests of one zone from epoch second {@code startSecond} up to {@code endSecond}. */
public record Window(
    long startSecond, long endSecond, String zone, boolean isDuringSwap, RequestTotals totals) {
  /** Servers close files, and delete small ones, just after a swap has ended. */
  private static final long SWAP_CLEANUP_MILLIS = 2000;

  /** Groups intervals by time, then zone. A last window of under half the length is merged. */
  static List<Window> groupIntervals(
      List<Interval> intervals, int windowSeconds, List<Publish> swaps, List<Deletion> deletions) {
    LongSummaryStatistics seconds =
        intervals.stream().mapToLong(Interval::epochSecond).summaryStatistics();
    long lastIndex =
        Math.max(0, Math.round((seconds.getMax() - seconds.getMin()) / (double) windowSeconds) - 1);
    Map<Long, Map<String, List<Interval>>> groups =
        intervals.stream()
            .collect(
                groupingBy(
                    interval ->
                        Math.min(
                            lastIndex, (interval.epochSecond() - seconds.getMin()) / windowSeconds),
                    TreeMap::new,
                    groupingBy(Interval::zone, TreeMap::new, toList())));
    List<Window> windows = new ArrayList<>();
    groups.forEach((index, intervalsByZone) -> {
      long start = seconds.getMin() + index * windowSeconds;
      long end = index == lastIndex ? Math.max(start + 1, seconds.getMax()) : start + windowSeconds;
      boolean isDuringSwap =
          swaps.stream().anyMatch(swap -> overlapsSwap(start, end, swap))
              || deletions.stream()
                  .anyMatch(deletion ->
                      overlaps(start, end, deletion.startMillis(), deletion.endMillis()));
      intervalsByZone.forEach((zone, members) ->
          windows.add(
              new Window(start, end, zone, isDuringSwap, RequestTotals.sumIntervals(members))));
    });
    return windows;
  }

  static boolean overlapsSwap(long startSecond, long endSecond, Publish swap) {
    long endMillis =
        swap.finishedMillis() == 0 ? Long.MAX_VALUE : swap.finishedMillis() + SWAP_CLEANUP_MILLIS;
    return overlaps(startSecond, endSecond, swap.publishedMillis(), endMillis);
  }

  private static boolean overlaps(
      long startSecond, long endSecond, long startMillis, long endMillis) {
    return startMillis < endSecond * 1000 && endMillis > startSecond * 1000;
  }
}
