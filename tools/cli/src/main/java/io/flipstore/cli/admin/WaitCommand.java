package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import io.flipstore.control.status.VersionStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description = "Wait for a version's outcome. Exit with 1 unless it is live.")
final class WaitCommand extends TableCommand {
  @Mixin private TimeoutOption timeout;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VERSION",
      description = "Default: the table's newest version.")
  private @Nullable Long version;

  @Override
  void runCommand(CoordinatorClient client) {
    long number = version != null ? version : findNewestVersion(client);
    SwapReport.waitForOutcome(timeout.createWaiter(client), timeout, table, number)
        .printAndCheck(output, false);
  }

  private long findNewestVersion(CoordinatorClient client) {
    List<VersionStatus> versions = client.getTableStatus(table).versions();
    if (versions.isEmpty()) {
      throw createFailure("Table '" + table + "' has no version");
    }
    return versions.getLast().version();
  }
}
