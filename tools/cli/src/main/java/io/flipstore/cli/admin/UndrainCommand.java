package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import picocli.CommandLine.Command;

@Command(name = "undrain", description = "Return a drained server to rotation.")
final class UndrainCommand extends ServerAdminCommand {
  @Override
  void runCommand(CoordinatorClient client) {
    client.undrainServer(serverId);
    printHealth(client.getServerStatus(serverId));
  }
}
