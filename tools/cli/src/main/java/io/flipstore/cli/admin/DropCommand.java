package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.TableStatus;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "drop", description = "Stop serving a table and delete it from the servers.")
final class DropCommand extends TableCommand {
  @Mixin private ConfirmationOption confirmation;

  @Override
  void runCommand(CoordinatorClient client) throws IOException {
    TableStatus status = client.getTableStatus(table.getName());
    if (!status.isDropped()) {
      confirmation.requireConfirmation(
          output, table.getName(), "Every lookup in table " + table.getName() + " will fail");
    }
    // An earlier drop may have failed before the bucket or the servers had it.
    client.dropTable(table.getName());
    if (status.stagedBuild() != null) {
      output.printProgress("Removed staged build " + status.stagedBuild().buildId());
    }
    output.printResult(
        Map.of("table", table.getName(), "is_dropped", true),
        () ->
            "Dropped table %s. Its builds stay in the bucket until retention or 'flipstore purge %s' deletes them"
                .formatted(table.getName(), table.getName()));
  }
}
