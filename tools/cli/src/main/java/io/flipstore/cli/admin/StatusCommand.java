package io.flipstore.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.runtime.Json;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show coordinators, zones, tables, swaps and problems.")
final class StatusCommand extends AdminCommand {
  @Option(names = "--servers", description = "List every server, not only those with a problem.")
  private boolean listsAllServers;

  @Override
  void runCommand(CoordinatorClient client) {
    ClusterStatus status = client.getStatus();
    List<CoordinatorStatus> coordinators = client.getCoordinators();
    ObjectNode json = Json.MAPPER.valueToTree(status);
    json.putPOJO("coordinators", coordinators);
    output.printResult(
        json, () -> StatusFormatter.formatStatus(status, coordinators, listsAllServers));
  }
}
