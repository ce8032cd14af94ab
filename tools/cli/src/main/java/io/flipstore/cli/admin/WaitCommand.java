package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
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
      description = "Default: the table's newest version that is not an automatic rollback.")
  private @Nullable Long version;

  @Override
  void runCommand(CoordinatorClient client) {
    long number = version != null ? version : findNewestVersion(client);
    SwapReport.waitForOutcome(timeout.createWaiter(client), timeout, table, number)
        .printAndCheck(output, false);
  }

  /** An automatic rollback goes live, but the caller waits for the swap that it ended. */
  private long findNewestVersion(CoordinatorClient client) {
    return client.getTableStatus(table).versions().stream()
        .filter(status -> status.kind() != VersionKind.AUTOMATIC_ROLLBACK)
        .mapToLong(VersionStatus::version)
        .max()
        .orElseThrow(() -> createFailure("Table '" + table + "' has no version"));
  }
}
