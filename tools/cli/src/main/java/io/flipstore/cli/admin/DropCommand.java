package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.DropResult;
import io.flipstore.adminapi.status.TableStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "drop", description = "Stop serving a table and delete it from the servers.")
final class DropCommand extends TableCommand {
  /** Long enough for a server that is restarting or reconnecting. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  @Mixin private ConfirmationOption confirmation;

  @Override
  void runCommand(CoordinatorClient client) throws IOException {
    TableStatus status = client.getTableStatus(table.getName());
    if (!status.isDropped()) {
      confirmation.requireConfirmation(
          output, table.getName(), "Every lookup in table " + table.getName() + " will fail");
    }
    // An earlier drop may have failed before the bucket or the servers had it.
    List<String> pendingServerIds = waitForServers(client, client.dropTable(table.getName()));
    if (status.stagedBuild() != null) {
      output.printProgress("Removed staged build " + status.stagedBuild().buildId());
    }
    if (!pendingServerIds.isEmpty()) {
      throw createFailure(
          "Table %s is dropped, but these servers have not confirmed that, and may serve it until their leases end: %s. Run the command again when they have reconnected, or after one swap deadline"
              .formatted(table.getName(), String.join(", ", pendingServerIds)));
    }
    SwapWaiter.waitForClientCaches();
    output.printResult(
        Map.of("table", table.getName(), "is_dropped", true),
        () ->
            "Dropped table %s. Its builds stay in the bucket until retention or 'flipstore purge %s' deletes them"
                .formatted(table.getName(), table.getName()));
  }

  private List<String> waitForServers(CoordinatorClient client, DropResult result) {
    if (result.pendingServerIds().isEmpty()) {
      return List.of();
    }
    return new SwapWaiter(client, CONFIRMATION_TIMEOUT, _ -> {})
        .pollUntil(() -> client.getDropResult(table.getName()).pendingServerIds(), List::isEmpty);
  }
}
