package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.cli.UsageException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "decommission", description = "Remove a drained or dead server from the cluster.")
final class DecommissionCommand extends ServerAdminCommand {
  @Option(
      names = "--disk-erased",
      description =
          "State that its data directory and its directories in server.disks are erased or destroyed. Until then, purges list it as pending.")
  private boolean isDiskErased;

  @Option(
      names = "--previous-disks-erased",
      description =
          "State only that the data directories that this id had before its current one, and their directories in server.disks, are erased or destroyed. The server stays in the cluster.")
  private boolean arePreviousDisksErased;

  @Override
  void runCommand(CoordinatorClient client) {
    if (arePreviousDisksErased && isDiskErased) {
      throw new UsageException(
          "--disk-erased removes the server and --previous-disks-erased keeps it; pass only one");
    }
    if (arePreviousDisksErased) {
      client.markPreviousDisksErased(serverId);
      output.printResult(
          Map.of("id", serverId, "is_decommissioned", false),
          () ->
              "Marked the previous disks of server %s as erased. The server stays in the cluster"
                  .formatted(serverId));
      return;
    }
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
                    : ". Stop it, erase its data directory and its directories in server.disks, and repeat this command with --disk-erased"));
  }
}
