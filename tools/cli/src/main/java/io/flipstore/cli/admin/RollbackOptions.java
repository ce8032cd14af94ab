package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.cli.OutputOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code rollback} and {@code dataset rollback} share. */
final class RollbackOptions {
  @Mixin private SwapOptions swap;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      description =
          "The version to return to. Default: the last one with different data that no rollback has left.")
  private @Nullable Long targetVersion;

  /** Rolls back the table or dataset {@code name}. */
  void runRollback(
      CoordinatorClient client, OutputOptions output, String name, boolean isDatasetCommand) {
    RollbackRequest request =
        new RollbackRequest(name, targetVersion, swap.getKey(name).idempotencyKey());
    swap.runSwap(client, output, _ -> isDatasetCommand, waiter -> waiter.rollBack(request));
  }
}
