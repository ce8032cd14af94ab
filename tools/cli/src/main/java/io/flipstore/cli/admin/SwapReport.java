package io.flipstore.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.Replacement;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.cli.EnumNames;
import io.flipstore.cli.OutputOptions;
import io.flipstore.protocol.BuildId;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code publish}, {@code push}, {@code rollback} and {@code wait}.
 *
 * @param version null if the request has not taken a version number
 * @param builds the build of every table, for a version of a dataset
 * @param savedBytes what patches save of the download of one copy; known only after waiting
 * @param changes known only after waiting
 */
record SwapReport(
    String table,
    BuildId buildId,
    @Nullable Long version,
    SwapOutcome outcome,
    @Nullable String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dataset,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, BuildId> builds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long savedBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChangeCounts changes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SwapLatency latency) {
  static SwapReport fromResult(PublishResult result) {
    SwapOutcome outcome =
        result.state() == PublishResult.State.REJECTED ? SwapOutcome.REJECTED : SwapOutcome.PENDING;
    return new SwapReport(
        result.table(),
        result.buildId(),
        result.version(),
        outcome,
        result.reason(),
        null,
        Map.of(),
        null,
        null,
        null);
  }

  static SwapReport fromStatus(VersionStatus status) {
    Replacement replacement = status.replacement();
    if (replacement != null && replacement.isLiveAgain()) {
      replacement = null; // The command succeeded if its builds are served.
    }
    return new SwapReport(
        status.table(),
        status.buildId(),
        status.version(),
        replacement == null ? status.outcome() : replacement.outcome(),
        replacement == null ? status.reason() : replacement.reason(),
        status.dataset(),
        status.datasetBuilds(),
        status.savedBytes(),
        status.changes(),
        status.latency());
  }

  /**
   * Waits, with progress messages, until the version's outcome is decided or the timeout ends.
   *
   * @param isNamedTable selects the tables of the dataset that decide if {@code table} is dropped
   */
  static SwapReport waitForOutcome(
      SwapWaiter waiter,
      TimeoutOption timeout,
      String table,
      long version,
      Predicate<String> isNamedTable) {
    VersionStatus status = waiter.waitForOutcome(table, version, timeout::printSwapProgress);
    return status.datasetBuilds().keySet().stream()
        .filter(other -> !status.datasetBuilds().containsKey(table) && isNamedTable.test(other))
        .findFirst()
        .map(other -> waitForOutcome(waiter, timeout, other, status.version(), isNamedTable))
        .orElseGet(() -> fromStatus(status));
  }

  /** Prints the report, and throws unless the swap succeeded or is allowed to be pending. */
  void printAndCheck(OutputOptions output, boolean isPendingExpected) {
    String detail = reason == null ? "" : ": " + reason;
    String text =
        formatSubject()
            + switch (outcome) {
              case LIVE -> " is live" + detail;
              case PENDING ->
                  isPendingExpected ? " is published" : " is still pending at the timeout" + detail;
              default -> " was " + EnumNames.formatName(outcome) + detail;
            }
            + (latency == null || outcome == SwapOutcome.PENDING
                ? ""
                : "\n" + LatencyFormatter.formatSummary(latency));
    boolean isSuccess =
        outcome == SwapOutcome.LIVE
            || outcome == SwapOutcome.REPLACED
            || (outcome == SwapOutcome.PENDING && isPendingExpected);
    if (isSuccess || output.isJson()) {
      output.printResult(this, () -> text);
    }
    if (!isSuccess) {
      throw AdminCommand.createFailure(text);
    }
  }

  private String formatSubject() {
    if (dataset != null) {
      return "Version %d of dataset %s (%s)"
          .formatted(
              version,
              dataset,
              builds.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
    }
    return version == null
        ? "Build %s of table %s".formatted(buildId, table)
        : "Version %d of table %s (build %s)".formatted(version, table, buildId);
  }
}
