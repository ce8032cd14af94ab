package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "decommission", description = "Remove a drained or dead server from the cluster.")
final class DecommissionCommand extends ServerAdminCommand {
  @Override
  void runCommand(CoordinatorClient client) {
    client.decommissionServer(serverId);
    output.printResult(
        Map.of("id", serverId, "is_decommissioned", true),
        () -> "Decommissioned server " + serverId + ". Stop it and erase its data directory");
  }
}
