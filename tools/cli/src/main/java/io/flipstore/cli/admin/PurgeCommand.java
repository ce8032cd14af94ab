package io.flipstore.cli.admin;

import io.flipstore.control.CoordinatorClient;
import io.flipstore.control.SwapWaiter;
import io.flipstore.control.admin.PurgeResult;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description =
        "Delete a table's old builds from the bucket and all disks, and bar rollback to them.")
final class PurgeCommand extends TableCommand {
  private record Report(
      String table, Set<BuildId> buildIds, boolean isBucketPurged, List<String> pendingServerIds) {
    boolean isComplete() {
      return isBucketPurged && pendingServerIds.isEmpty();
    }

    String formatText() {
      return "Purged builds of table %s: %d\nBucket: %s\nServers pending: %s"
          .formatted(
              table,
              buildIds.size(),
              isBucketPurged ? "done" : "pending",
              pendingServerIds.isEmpty() ? "none" : String.join(", ", pendingServerIds));
    }
  }

  @Mixin private ConfirmationOption confirmation;
  @Mixin private TimeoutOption timeout;

  @Option(names = "--wait", description = "Also wait until every server has deleted its files.")
  private boolean waitsForServers;

  @Override
  void runCommand(CoordinatorClient client) throws IOException {
    confirmation.requireConfirmation(
        output, table, "Every build of table " + table + " that is not served will be deleted");
    Set<BuildId> buildIds = new TreeSet<>(client.purgeTable(table).buildIds());
    SwapWaiter waiter = timeout.createWaiter(client);
    PurgeResult bucket =
        waiter.pollUntil(() -> client.purgeBucket(table), PurgeResult::isBucketPurged);
    buildIds.addAll(bucket.buildIds());
    List<String> pendingServerIds =
        waiter.pollUntil(
            () -> client.getTableStatus(table).purgePendingServerIds(), this::checkServers);
    Report report = new Report(table, buildIds, bucket.isBucketPurged(), pendingServerIds);
    output.printResult(report, report::formatText);
    if (!bucket.isBucketPurged() || (waitsForServers && !report.isComplete())) {
      throw createFailure("The purge is not complete at the timeout; run the command again");
    }
  }

  private boolean checkServers(List<String> pendingServerIds) {
    if (!waitsForServers || pendingServerIds.isEmpty()) {
      return true;
    }
    timeout.printProgress(
        "Servers pending: %d, first %s"
            .formatted(pendingServerIds.size(), pendingServerIds.getFirst()));
    return false;
  }
}
