package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "unfreeze", description = "Allow publishes of a frozen table again.")
final class UnfreezeCommand extends TableCommand {
  @Override
  void runCommand(CoordinatorClient client) {
    client.setFrozen(table, false);
    output.printResult(Map.of("table", table, "is_frozen", false), () -> "Unfroze table " + table);
  }
}
