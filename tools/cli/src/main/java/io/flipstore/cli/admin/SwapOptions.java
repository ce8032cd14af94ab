package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.cli.IdempotencyKeyConverter;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the last steps of the commands that create a version. */
final class SwapOptions {
  @Mixin private TimeoutOption timeout;

  @Option(
      names = "--wait",
      description =
          "Wait until the old version is retired. Exit with 1 unless the new one is live.")
  private boolean waitsForOutcome;

  @Option(
      names = "--idempotency-key",
      converter = IdempotencyKeyConverter.class,
      paramLabel = "KEY",
      description = "Commands with the same table and key make one version.")
  private @Nullable String givenKey;

  private final String randomKey = IdempotencyKey.createRandom();

  IdempotencyKey getKey(String table) {
    try {
      return new IdempotencyKey(table, Objects.requireNonNullElse(givenKey, randomKey));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }

  SwapWaiter createWaiter(CoordinatorClient client) {
    return timeout.createWaiter(client);
  }

  /** Waits until {@code request} is decided and, with {@code --wait}, until its swap is. */
  void runSwap(
      CoordinatorClient client, OutputOptions output, Function<SwapWaiter, PublishResult> request) {
    runSwap(client, output, _ -> false, request);
  }

  /** For a command that names several tables. See {@link SwapReport#waitForOutcome}. */
  void runSwap(
      CoordinatorClient client,
      OutputOptions output,
      Predicate<String> isNamedTable,
      Function<SwapWaiter, PublishResult> request) {
    SwapWaiter waiter = createWaiter(client);
    PublishResult result = request.apply(waiter);
    Long version = result.version();
    if (version == null || result.state() != PublishResult.State.PUBLISHED) {
      SwapReport.fromResult(result).printAndCheck(output, false);
    } else if (waitsForOutcome) {
      SwapReport.waitForOutcome(waiter, timeout, result.table(), version, isNamedTable)
          .printAndCheck(output, false);
    } else {
      // A repeated request may name a version whose swap has ended since.
      VersionStatus status = waiter.getLatestAttempt(result.table(), version);

      SwapReport.fromStatus(status).printAndCheck(output, true);
    }
  }
}
