package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import io.flipstore.control.admin.RollbackRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rollback", description = "Publish an earlier build under the next version number.")
final class RollbackCommand extends TableCommand {
  @Mixin private SwapOptions swap;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      description =
          "The version to return to. Default: the previous one that no rollback has left.")
  private @Nullable Long targetVersion;

  @Override
  void runCommand(CoordinatorClient client) {
    RollbackRequest request =
        new RollbackRequest(table, targetVersion, swap.getKey(table).idempotencyKey());
    swap.runSwap(client, output, waiter -> waiter.rollBack(request));
  }
}
