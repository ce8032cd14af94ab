package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "freeze", description = "Refuse publishes of a table. Rollbacks still work.")
final class FreezeCommand extends TableCommand {
  @Override
  void runCommand(CoordinatorClient client) {
    client.setFrozen(table, true);
    output.printResult(Map.of("table", table, "is_frozen", true), () -> "Froze table " + table);
  }
}
