package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(name = "unstage", description = "Remove a table's staged build from the servers.")
final class UnstageCommand extends TableCommand {
  private record Report(String table, @Nullable BuildId buildId) {}

  @Override
  void runCommand(CoordinatorClient client) {
    StagedBuildStatus staged = client.getTableStatus(table).stagedBuild();
    if (staged == null) {
      output.printResult(new Report(table, null), () -> "Table " + table + " has no staged build");
    } else {
      client.unstageBuild(table);
      output.printResult(
          new Report(table, staged.buildId()),
          () -> "Removed staged build " + staged.buildId() + " of table " + table);
    }
  }
}
