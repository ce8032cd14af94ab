package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "unstage", description = "Remove a table's staged build from the servers.")
final class UnstageCommand extends TableOrDatasetCommand {
  private record Report(String table, @Nullable BuildId buildId) {}

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "BUILD_ID",
      description = "Remove the staged build only if it is this one.")
  private @Nullable BuildId expectedBuildId;

  @Override
  void runCommand(CoordinatorClient client) {
    printReports(mapTables(client, table -> unstageBuild(client, table)), this::formatReport);
  }

  private Report unstageBuild(CoordinatorClient client, String table) {
    StagedBuildStatus staged = client.getTableStatus(table).stagedBuild();
    if (staged == null || (expectedBuildId != null && !staged.buildId().equals(expectedBuildId))) {
      return new Report(table, null);
    }
    client.unstageBuild(table, staged.buildId());
    return new Report(table, staged.buildId());
  }

  private String formatReport(Report report) {
    return report.buildId() != null
        ? "Removed staged build " + report.buildId() + " of table " + report.table()
        : "Table "
            + report.table()
            + " has no staged build"
            + (expectedBuildId == null ? "" : " " + expectedBuildId);
  }
}
