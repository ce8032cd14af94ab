package io.flipstore.cli.admin;

import io.flipstore.cli.EnumNames;
import io.flipstore.cli.OutputOptions;
import io.flipstore.control.SwapWaiter;
import io.flipstore.control.status.PublishResult;
import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code publish}, {@code push}, {@code rollback} and {@code wait}.
 *
 * @param version null if the request has not taken a version number
 */
record SwapReport(
    String table,
    BuildId buildId,
    @Nullable Long version,
    SwapOutcome outcome,
    @Nullable String reason) {
  static SwapReport fromResult(PublishResult result) {
    SwapOutcome outcome =
        result.state() == PublishResult.State.REJECTED ? SwapOutcome.REJECTED : SwapOutcome.PENDING;
    return new SwapReport(
        result.table(), result.buildId(), result.version(), outcome, result.reason());
  }

  static SwapReport fromStatus(VersionStatus status) {
    return new SwapReport(
        status.table(), status.buildId(), status.version(), status.outcome(), status.reason());
  }

  /** Waits, with progress messages, until the version's outcome is decided or the timeout ends. */
  static SwapReport waitForOutcome(
      SwapWaiter waiter, TimeoutOption timeout, String table, long version) {
    return fromStatus(
        waiter.waitForOutcome(
            table, version, status -> timeout.printProgress(SwapFormatter.formatProgress(status))));
  }

  /** Prints the report, and throws unless the version is live or is allowed to be pending. */
  void printAndCheck(OutputOptions output, boolean isPendingExpected) {
    String subject =
        version == null
            ? "Build %s of table %s".formatted(buildId, table)
            : "Version %d of table %s (build %s)".formatted(version, table, buildId);
    if (outcome == SwapOutcome.LIVE || (outcome == SwapOutcome.PENDING && isPendingExpected)) {
      output.printResult(
          this, () -> subject + (outcome == SwapOutcome.LIVE ? " is live" : " is published"));
      return;
    }
    if (output.isJson()) {
      output.printResult(this, () -> "");
    }
    String predicate =
        outcome == SwapOutcome.PENDING
            ? " is still pending at the timeout"
            : " was " + EnumNames.formatName(outcome);
    throw AdminCommand.createFailure(subject + predicate + (reason == null ? "" : ": " + reason));
  }
}
