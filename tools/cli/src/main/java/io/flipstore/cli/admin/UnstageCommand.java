package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.protocol.BuildId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    List<AdminException> failures = new ArrayList<>();
    Map<String, Report> reports = mapTables(client, table -> unstageBuild(client, table, failures));
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    printReports(reports, this::formatReport);
  }

  /**
   * A removal that the bucket cannot record takes effect, and adds its error to {@code failures}.
   */
  private Report unstageBuild(
      CoordinatorClient client, String table, List<AdminException> failures) {
    StagedBuildStatus staged = client.getTableStatus(table).stagedBuild();
    if (staged != null && expectedBuildId != null && !staged.buildId().equals(expectedBuildId)) {
      // The other build's stage command has waited until the bucket recorded earlier removals.
      return new Report(table, null);
    }
    BuildId buildId = staged == null ? null : staged.buildId();
    try {
      // An unused id removes nothing, but waits until the bucket records an earlier removal.
      client.unstageBuild(table, buildId == null ? BuildId.createRandom() : buildId);
    } catch (AdminException e) {
      if (e.getCode() != AdminException.Code.BLOB_STORE_ERROR) {
        throw e;
      }
      failures.add(e);
    }
    return new Report(table, buildId);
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
