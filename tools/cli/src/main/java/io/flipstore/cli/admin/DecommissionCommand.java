package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "decommission", description = "Remove a drained or dead server from the cluster.")
final class DecommissionCommand extends ServerAdminCommand {
  @Option(
      names = "--disk-erased",
      description =
          "State that its data directory is erased or destroyed. Until then, purges list it as pending.")
  private boolean isDiskErased;

  @Override
  void runCommand(CoordinatorClient client) {
    client.decommissionServer(serverId);
    if (isDiskErased) {
      client.markDiskErased(serverId);
    }
    output.printResult(
        Map.of("id", serverId, "is_decommissioned", true),
        () ->
            "Decommissioned server "
                + serverId
                + (isDiskErased
                    ? ""
                    : ". Stop it, erase its data directory, and repeat this command with --disk-erased"));
  }
}
