package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.DrainRequest;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.runtime.ByteSize;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = "Take servers out of rotation, unless a zone would lose coverage.")
final class DrainCommand extends AdminCommand {
  @Mixin private TimeoutOption timeout;

  @Parameters(
      arity = "1..*",
      paramLabel = "SERVER_ID",
      description = "The servers' --id. With several, --json prints a list.")
  private List<String> serverIds;

  @Option(names = "--wait", description = "Wait until the servers can be stopped.")
  private boolean waitsUntilDrained;

  @Override
  void runCommand(CoordinatorClient client) {
    DrainRequest request = new DrainRequest(serverIds);
    client.drainServers(request);
    List<ServerStatus> statuses =
        timeout
            .createWaiter(client)
            .pollUntil(
                () -> request.serverIds().stream().map(client::getServerStatus).toList(),
                this::checkFinished);
    output.printResult(
        serverIds.size() == 1 ? statuses.getFirst() : statuses,
        () ->
            statuses.stream()
                .map(ServerAdminCommand::describeHealth)
                .collect(Collectors.joining("\n")));
    for (ServerStatus status : statuses) {
      if (waitsUntilDrained && status.health() != ServerHealth.DRAINED) {
        throw createFailure("Server " + status.id() + " is not drained");
      }
    }
  }

  private boolean checkFinished(List<ServerStatus> statuses) {
    List<ServerStatus> draining =
        statuses.stream().filter(status -> status.health() == ServerHealth.DRAINING).toList();
    if (!waitsUntilDrained || draining.isEmpty()) {
      return true;
    }
    timeout.printProgress(
        "Draining %s: %s still assigned"
            .formatted(
                draining.size() == 1 ? draining.getFirst().id() : draining.size() + " servers",
                ByteSize.format(draining.stream().mapToLong(ServerStatus::assignedBytes).sum())));
    return false;
  }
}
