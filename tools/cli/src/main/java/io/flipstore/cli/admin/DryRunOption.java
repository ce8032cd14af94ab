package io.flipstore.cli.admin;

import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.build.ChangeFormatter;
import io.flipstore.runtime.ByteSize;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The {@code --dry-run} option of {@code publish} and {@code dataset publish}. */
final class DryRunOption {
  @Option(
      names = "--dry-run",
      description = "Run the checks and show the changes, space and time, without publishing.")
  boolean isSet;

  /** Repeats {@code request} until it has a result, and throws if that is a rejection. */
  static void printPlan(
      SwapWaiter waiter, OutputOptions output, Supplier<Optional<PublishResult>> request) {
    PublishResult plan =
        waiter
            .pollUntil(request, Optional::isPresent)
            .orElseThrow(() ->
                AdminCommand.createFailure("The build's files were not checked by the timeout"));
    boolean isRejected = plan.state() == PublishResult.State.REJECTED;
    if (output.isJson() || !isRejected) {
      output.printResult(plan, () -> formatPlan(plan));
    }
    if (isRejected) {
      throw AdminCommand.createFailure(
          "The publish would be rejected: " + plan.reason() + formatChanges(plan));
    }
  }

  private static String formatPlan(PublishResult plan) {
    if (plan.version() != null) {
      return "The idempotency key already belongs to version " + plan.version();
    }

    return "The publish would %s\nSpace needed: %s in all, up to %s per server\nEstimated time: %s"
            .formatted(
                plan.state() == PublishResult.State.WAITING
                    ? "wait: " + plan.reason()
                    : "be accepted",
                ByteSize.format(plan.requiredBytes()),
                ByteSize.format(plan.requiredBytesPerServer()),
                Formats.formatMillis(plan.estimatedMillis()))
        + formatChanges(plan);
  }

  private static String formatChanges(PublishResult plan) {
    return plan.changes().stream()
        .map(changes -> "\n" + ChangeFormatter.formatPlan(changes))
        .collect(Collectors.joining());
  }
}
