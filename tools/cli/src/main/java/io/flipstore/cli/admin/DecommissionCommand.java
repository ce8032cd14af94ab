package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "decommission", description = "Remove a drained or dead server from the cluster.")
final class DecommissionCommand extends ServerAdminCommand {
  @Option(
      names = "--disk-erased",
      description =
          "State that its data directory is erased or destroyed. Until then, purges list it as pending. If the id has a new data directory, this covers only the previous ones, and the server stays.")
  private boolean isDiskErased;

  @Override
  void runCommand(CoordinatorClient client) {
    if (isDiskErased && tryMarkDiskErased(client)) {
      if (client.getStatus().servers().stream().anyMatch(server -> server.id().equals(serverId))) {
        output.printResult(
            Map.of("id", serverId, "is_decommissioned", false),
            () ->
                "Marked the previous disks of server %s as erased. The server that now has this id stays in the cluster"
                    .formatted(serverId));
        return;
      }
    } else {
      client.decommissionServer(serverId);
      if (isDiskErased) {
        client.markDiskErased(serverId);
      }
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

  /** Returns false if the id is a member's, and no previous disk of it is unerased. */
  private boolean tryMarkDiskErased(CoordinatorClient client) {
    try {
      client.markDiskErased(serverId);
      return true;
    } catch (AdminException e) {
      if (e.getCode() != AdminException.Code.REJECTED) {
        throw e;
      }
      return false;
    }
  }
}
