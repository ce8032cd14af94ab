package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "drop", description = "Stop serving a table and delete it from the servers.")
final class DropCommand extends TableCommand {
  @Mixin private ConfirmationOption confirmation;

  @Override
  void runCommand(CoordinatorClient client) throws IOException {
    if (!client.getTableStatus(table).isDropped()) {
      confirmation.requireConfirmation(
          output, table, "Every lookup in table " + table + " will fail");
      client.dropTable(table);
    }
    output.printResult(
        Map.of("table", table, "is_dropped", true),
        () ->
            "Dropped table %s. Its builds stay in the bucket until retention or 'flipstore purge %s' deletes them"
                .formatted(table, table));
  }
}
