package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.runtime.ByteSize;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drain",
    description = "Take a server out of rotation, unless its zone would lose coverage.")
final class DrainCommand extends ServerAdminCommand {
  @Mixin private TimeoutOption timeout;

  @Option(names = "--wait", description = "Wait until the server can be stopped.")
  private boolean waitsUntilDrained;

  @Override
  void runCommand(CoordinatorClient client) {
    client.drainServer(serverId);
    ServerStatus status =
        timeout
            .createWaiter(client)
            .pollUntil(() -> client.getServerStatus(serverId), this::checkFinished);
    printHealth(status);
    if (waitsUntilDrained && status.health() != ServerHealth.DRAINED) {
      throw createFailure("Server " + serverId + " is not drained");
    }
  }

  private boolean checkFinished(ServerStatus status) {
    if (!waitsUntilDrained || status.health() != ServerHealth.DRAINING) {
      return true;
    }
    timeout.printProgress(
        "Draining %s: %s still assigned"
            .formatted(serverId, ByteSize.format(status.assignedBytes())));
    return false;
  }
}
