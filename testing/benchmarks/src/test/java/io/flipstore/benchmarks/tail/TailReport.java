package io.flipstore.benchmarks.tail;

import io.flipstore.load.check.RequestTotals;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.Interval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Prints one row per case of measure-tail. Usage: TailReport DIRECTORY. The directory holds the
 * histories and a file "cases", whose lines have the fields of {@link Case}.
 */
final class TailReport {
  /**
   * A period of the history.
   *
   * @param serverRequestCount the lookups that the servers received, or 0 if unknown
   * @param capacity keys per second for a period of overload, otherwise 0
   */
  private record Case(
      String name, long startSecond, long endSecond, long serverRequestCount, long capacity) {
    static Case parseLine(String line) {
      String[] fields = line.split(" ", -1);
      long[] numbers = Arrays.stream(fields).skip(1).mapToLong(Long::parseLong).toArray();
      return new Case(fields[0], numbers[0], numbers[1], numbers[2], numbers[3]);
    }
  }

  private final List<Interval> intervals;

  private TailReport(List<Interval> intervals) {
    this.intervals = intervals;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    List<Interval> intervals = History.readFiles(List.of(directory)).getEvents(Interval.class);
    TailReport report = new TailReport(intervals);
    for (String line : Files.readAllLines(directory.resolve("cases"))) {
      Case row = Case.parseLine(line);
      System.out.printf(
          "%-22s %s%n",
          row.name(),
          row.capacity() == 0 ? report.describeLatency(row) : report.describeOverload(row));
    }
    RequestTotals totals = RequestTotals.sumIntervals(intervals);
    if (totals.counts().wrong() + totals.counts().regressions() > 0) {
      throw new IllegalStateException("Wrong answers or version regressions: " + totals.counts());
    }
  }

  private String describeLatency(Case row) {
    List<Interval> period = selectPeriod(row.startSecond(), row.endSecond());
    RequestTotals totals = RequestTotals.sumIntervals(period);
    List<RequestTotals> windows =
        period.stream()
            .collect(
                Collectors.groupingBy(interval ->
                    interval.zone() + (interval.epochSecond() - row.startSecond()) / 10))
            .values()
            .stream()
            .map(RequestTotals::sumIntervals)
            .toList();
    double answerCount = (double) totals.counts().answers();
    return "p90 %.2f p99 %.2f failed %d cross %.1f%% hedges %.1f%%"
        .formatted(
            windows.stream()
                .mapToDouble(window -> window.latencyMillis().p90())
                .max()
                .orElseThrow(),
            windows.stream()
                .mapToDouble(window -> window.latencyMillis().p99())
                .max()
                .orElseThrow(),
            totals.errorCount(),
            100.0 * (double) totals.counts().crossZone() / answerCount,
            100.0 * (double) totals.counts().hedges() / answerCount);
  }

  private String describeOverload(Case row) {
    RequestTotals overload =
        RequestTotals.sumIntervals(selectPeriod(row.startSecond(), row.endSecond()));
    RequestTotals whole =
        RequestTotals.sumIntervals(selectPeriod(row.startSecond(), row.endSecond() + 1));
    RequestTotals after =
        RequestTotals.sumIntervals(selectPeriod(row.endSecond() + 1, row.endSecond() + 2));
    double keysPerRequest =
        (double) whole.counts().answers() / (double) (whole.requestCount() - whole.errorCount());
    return "goodput %.0f%% requests %.2f; then p99 %.1f failed %d"
        .formatted(
            100.0
                * (double) overload.counts().answers()
                / (double) (row.capacity() * (row.endSecond() - row.startSecond())),
            (double) row.serverRequestCount() / (keysPerRequest * (double) whole.requestCount()),
            after.latencyMillis().p99(),
            after.errorCount());
  }

  private List<Interval> selectPeriod(long startSecond, long endSecond) {
    return intervals.stream()
        .filter(
            interval -> interval.epochSecond() >= startSecond && interval.epochSecond() < endSecond)
        .toList();
  }
}
