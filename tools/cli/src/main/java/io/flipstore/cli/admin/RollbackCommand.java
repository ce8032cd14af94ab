package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "rollback",
    description =
        "Publish an earlier build under the next version number. A dataset rolls back whole.")
final class RollbackCommand extends TableCommand {
  @Mixin private RollbackOptions rollback;

  @Override
  void runCommand(CoordinatorClient client) {
    rollback.runRollback(client, output, table.getName(), /* isDatasetCommand= */ false);
  }
}
