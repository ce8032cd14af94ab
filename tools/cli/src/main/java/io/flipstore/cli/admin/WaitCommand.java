package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description = "Wait for a version's outcome. Exit with 1 unless it is live.")
final class WaitCommand extends TableOrDatasetCommand {
  @Mixin private TimeoutOption timeout;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VERSION",
      description =
          "Default: the table's newest version that is no automatic rollback or suppression.")
  private @Nullable Long version;

  @Override
  void runCommand(CoordinatorClient client) {
    VersionStatus awaited = findVersion(client);
    SwapReport.waitForOutcome(
            timeout.createWaiter(client),
            timeout,
            awaited.table(),
            awaited.version(),
            _ -> !name.equals(awaited.table()))
        .printAndCheck(output, false);
  }

  /** An automatic rollback goes live, but the caller waits for the swap that it ended. */
  private VersionStatus findVersion(CoordinatorClient client) {
    return mapTables(client, client::getTableStatus).values().stream()
        .flatMap(table -> table.versions().stream())
        // The numbers that tables had before they joined a dataset are not the dataset's.
        .filter(status -> name.equals(status.table()) || name.equals(status.dataset()))
        .filter(status ->
            version == null
                ? status.kind() != VersionKind.AUTOMATIC_ROLLBACK && !status.isSuppression()
                : status.version() == version)
        // A dropped table is not among the builds, which the other tables may still serve.
        .max(
            Comparator.comparingLong(VersionStatus::version)
                .thenComparing(status -> status.datasetBuilds().containsKey(status.table())))
        .orElseThrow(() ->
            createFailure(
                "'" + name + "' has no version" + (version == null ? "" : " " + version)));
  }
}
