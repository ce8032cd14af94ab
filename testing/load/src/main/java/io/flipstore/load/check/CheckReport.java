package io.flipstore.load.check;

import io.flipstore.load.history.Counts;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.Coverage;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryEvent.Transfer;
import io.flipstore.load.history.HistoryEvent.VersionObservation;
import io.flipstore.load.history.HistoryEvent.Violation;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of checking a history. The four request counts include the warm-up.
 *
 * @param violations descriptions of violations of P1, P2 and P3; empty if there was none
 * @param unverifiedVersionCount versions whose answers all match one generation, but for which the
 *     history lacks the publish or build record that says which generation is right
 */
public record CheckReport(
    List<String> violations,
    long answerCount,
    long errorCount,
    long wrongAnswerCount,
    long regressionCount,
    int unverifiedVersionCount,
    List<SwapSummary> swaps,
    TransferSummary transfer,
    CoverageSummary coverage,
    LoadSummary lookups,
    LoadSummary echo) {
  public static final int DEFAULT_WINDOW_SECONDS = 10;

  private static final int MAX_VIOLATION_COUNT = 50;

  /** Checks P1 to P3, and computes latencies per zone and window of {@code windowSeconds}. */
  public static CheckReport checkHistory(History history, int windowSeconds) {
    VersionChecker versions = new VersionChecker(history);
    List<Publish> publishes = versions.getPublishes();
    LoadSummary lookups =
        LoadSummary.summarizeLoad(history, TargetKind.LOOKUP, windowSeconds, publishes);
    Counts counts = lookups.totals().counts().plus(lookups.warmUp().counts());
    List<VersionObservation> observations = history.getEvents(VersionObservation.class);
    return new CheckReport(
        Stream.concat(
                versions.getViolations().stream(),
                history.getEvents(Violation.class).stream().map(Violation::description))
            .limit(MAX_VIOLATION_COUNT)
            .toList(),
        counts.answers(),
        lookups.totals().errorCount() + lookups.warmUp().errorCount(),
        counts.wrong(),
        counts.regressions(),
        versions.getUnverifiedVersionCount(),
        publishes.stream()
            .filter(publish -> overlapsAnyWindow(publish, lookups.windows()))
            .map(publish -> SwapSummary.summarizeSwap(publish, observations))
            .toList(),
        TransferSummary.summarizeSamples(
            history.getEvents(Transfer.class), lookups.getStartSecond() * 1000),
        CoverageSummary.summarizeSamples(history.getEvents(Coverage.class)),
        lookups,
        LoadSummary.summarizeLoad(history, TargetKind.ECHO, windowSeconds, publishes));
  }

  /** Returns whether no answer broke P1, P2 or P3. Failed lookups break none of them. */
  public boolean isCorrect() {
    return violations.isEmpty() && wrongAnswerCount == 0 && regressionCount == 0;
  }

  /** Returns the window table and the summary as text. */
  @Override
  public String toString() {
    return ReportFormatter.formatReport(this);
  }

  private static boolean overlapsAnyWindow(Publish publish, List<Window> windows) {
    return !windows.isEmpty()
        && Window.overlapsSwap(
            windows.getFirst().startSecond(), windows.getLast().endSecond(), publish);
  }
}
