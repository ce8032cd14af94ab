package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.adminapi.admin.RestoreResult;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description =
        "Rebuild the coordinators' state from the bucket and the servers, after their disks were lost.")
final class RestoreCommand extends AdminCommand {
  @Option(names = "--force", description = "Restore although no majority of the servers answers.")
  private boolean isForced;

  @Override
  void runCommand(CoordinatorClient client) {
    List<CoordinatorStatus> coordinators = client.getCoordinators();
    CoordinatorStatus target =
        coordinators.stream()
            .filter(coordinator -> coordinator.role() == CoordinatorRole.GATED)
            .findFirst()
            .orElseThrow(() ->
                createFailure(
                    "A restore needs a running coordinator that waits in its start gate:\n"
                        + StatusFormatter.formatCoordinators(coordinators)));
    RestoreResult result = client.restoreCluster(target.address(), new RestoreRequest(isForced));
    output.printResult(
        result,
        () ->
            "Restored tables %s from the bucket and %d of %d servers"
                    .formatted(result.tables(), result.witnessCount(), result.serverCount())
                + result.unreadableObjects().stream()
                    .map(error -> "\nSkipped: " + error)
                    .collect(Collectors.joining())
                + result.warnings().stream()
                    .map(warning -> "\nWarning: " + warning)
                    .collect(Collectors.joining()));
  }
}
