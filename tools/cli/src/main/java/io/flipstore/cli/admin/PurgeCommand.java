package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PurgeRequest;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description =
        "Delete a table's old builds from the bucket and all disks, and bar rollback to them.")
final class PurgeCommand extends TableOrDatasetCommand {
  /**
   * What was deleted, and what is left.
   *
   * @param servedBuildIds the builds that a swap was replacing, and that are still served
   */
  private record Report(
      String table,
      Set<BuildId> buildIds,
      boolean isBucketPurged,
      Set<BuildId> servedBuildIds,
      List<BuildId> unfinishedBuildIds,
      List<BuildId> keptBuildIds,
      List<String> pendingServerIds,
      List<BuildId> stoppedPushBuildIds) {
    String formatText() {
      return """
      Purged builds of table %s: %d
      Bucket: %s
      Old builds that are still served: %s
      Builds that are still being written: %s
      Builds kept, in use or newer: %s
      Servers pending: %s\
      """
          .formatted(
              table,
              buildIds.size(),
              isBucketPurged ? "done" : "pending",
              formatList(servedBuildIds),
              formatList(unfinishedBuildIds),
              formatList(keptBuildIds),
              formatList(pendingServerIds));
    }
  }

  @Mixin private ConfirmationOption confirmation;
  @Mixin private TimeoutOption timeout;

  @Option(
      names = "--wait",
      description =
          "Wait for a running swap, unfinished builds and all servers, and fail unless nothing is left.")
  private boolean waitsForCompletion;

  @Option(
      names = "--force",
      description = "Purge although the last publish failed, so that older data is still served.")
  private boolean isForced;

  @Override
  void runCommand(CoordinatorClient client) throws IOException {
    confirmation.requireConfirmation(
        output, name, "Every build of " + name + " that is not served will be deleted");
    SwapWaiter waiter = timeout.createWaiter(client);
    Map<String, Report> reports = mapTables(client, table -> purgeTable(client, waiter, table));
    if (waitsForCompletion) {
      SwapWaiter.waitForClientCaches();
    }
    printReports(reports, Report::formatText);
    if (!isForced) {
      reports.values().forEach(PurgeCommand::requireNoStoppedPush);
    }
    if (waitsForCompletion) {
      reports.values().forEach(PurgeCommand::requireComplete);
    }
  }

  private Report purgeTable(CoordinatorClient client, SwapWaiter waiter, String table) {
    Set<BuildId> buildIds = new TreeSet<>();
    // A table that was built but never staged or published exists only in the bucket.
    boolean isTableKnown = isTableKnown(client, table);
    Set<BuildId> servedBuildIds =
        isTableKnown ? purgeVersions(client, waiter, table, buildIds) : Set.of();
    PurgeResult bucket = purgeBucket(client, waiter, table, buildIds);
    if (!isTableKnown && bucket.isBucketPurged()) {
      // Without purgeVersions, the result may be that of an earlier command's run.
      bucket = purgeBucket(client, waiter, table, buildIds);
    }
    if (isTableKnown && waitsForCompletion && bucket.isBucketPurged() && servedBuildIds.isEmpty()) {
      // A push that ended during purgeBucket has either failed or replaced the served build.
      servedBuildIds = purgeVersions(client, waiter, table, buildIds);
      bucket = purgeBucket(client, waiter, table, buildIds);
    }
    boolean isBucketPurged = bucket.isBucketPurged() && servedBuildIds.isEmpty();
    boolean hasBuilds =
        !buildIds.isEmpty()
            || !bucket.unfinishedBuildIds().isEmpty()
            || !bucket.keptBuildIds().isEmpty();
    // For an unknown table without builds, getTableStatus throws NOT_FOUND.
    List<String> pendingServerIds =
        !isTableKnown && hasBuilds
            ? List.of()
            : waiter.pollUntil(
                () -> client.getTableStatus(table).purgePendingServerIds(),
                ids -> checkServers(client, ids));
    return new Report(
        table,
        buildIds,
        isBucketPurged,
        servedBuildIds,
        bucket.unfinishedBuildIds(),
        bucket.keptBuildIds(),
        pendingServerIds,
        bucket.stoppedPushBuildIds());
  }

  /** Adds the deleted builds to {@code buildIds}. */
  private PurgeResult purgeBucket(
      CoordinatorClient client, SwapWaiter waiter, String table, Set<BuildId> buildIds) {
    return waiter.pollUntil(
        () -> client.purgeBucket(table),
        result -> {
          buildIds.addAll(result.buildIds());
          return checkBucket(result);
        });
  }

  private boolean isTableKnown(CoordinatorClient client, String table) {
    try {
      client.getTableStatus(table);
      return true;
    } catch (AdminException e) {
      if (e.getCode() != AdminException.Code.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private static void requireNoStoppedPush(Report report) {
    if (!report.stoppedPushBuildIds().isEmpty()) {
      throw createFailure(
          "The push of build %s of table %s stopped before its publish, so the data that it was to replace is still served. Push again and repeat the purge, or use --force"
              .formatted(formatList(report.stoppedPushBuildIds()), report.table()));
    }
  }

  private static void requireComplete(Report report) {
    if (!report.servedBuildIds().isEmpty()) {
      throw createFailure(
          "The swap that replaces build "
              + formatList(report.servedBuildIds())
              + " has not succeeded; run the command again when a newer build is live");
    }
    if (!report.pendingServerIds().isEmpty()) {
      throw createFailure(
          "Files may remain on "
              + formatList(report.pendingServerIds())
              + "; run the command again. For a decommissioned server, first erase its disks and run 'flipstore decommission ID --disk-erased'."
              + " For a previous disk, first erase it and run 'flipstore decommission ID --previous-disks-erased'."
              + " For a missing disk, first erase or destroy it, run 'flipstore forget-disk PATH --data-dir DIR' on the server's host and restart the server."
              + " For a corrupt or copied directory, follow the instruction in 'flipstore status'");
    }
    if (!report.isBucketPurged()) {
      throw createFailure("The purge is not complete at the timeout; run the command again");
    }
  }

  /**
   * Marks the unused builds as purged, and those that a running swap replaces once it has ended.
   * Adds them to {@code purgedBuildIds}, and returns the replaced builds that are still served.
   */
  private Set<BuildId> purgeVersions(
      CoordinatorClient client, SwapWaiter waiter, String table, Set<BuildId> purgedBuildIds) {
    PurgeRequest request = new PurgeRequest(isForced, /* checksDataset= */ !table.equals(name));
    // The status is read first, so that a swap that ends between the two calls is not missed.
    List<BuildId> initialBuildIds = getServedBuildIds(client, table);
    purgedBuildIds.addAll(client.purgeTable(table, request).buildIds());
    Set<BuildId> replacedBuildIds = getReplacedBuildIds(initialBuildIds);
    if (!waitsForCompletion || replacedBuildIds.isEmpty()) {
      return replacedBuildIds;
    }
    List<BuildId> servedBuildIds =
        waiter.pollUntil(
            () -> getServedBuildIds(client, table),
            ids -> {
              timeout.printProgress(
                  "Waiting for the swap that replaces build " + formatList(replacedBuildIds));
              return Collections.disjoint(getReplacedBuildIds(ids), replacedBuildIds);
            });
    replacedBuildIds.retainAll(servedBuildIds);
    // After a failed swap, another purge would delete the new build instead of the old one.
    if (replacedBuildIds.isEmpty()) {
      purgedBuildIds.addAll(client.purgeTable(table, request).buildIds());
    }
    return replacedBuildIds;
  }

  /**
   * Returns the builds of the versions that are served or being swapped in, oldest version first.
   */
  private static List<BuildId> getServedBuildIds(CoordinatorClient client, String table) {
    // A publish leaves the queue by becoming a version, so the queue is read first.
    List<BuildId> waitingBuildIds =
        client.getStatus().waitingPublishes().stream()
            .filter(publish -> publish.table().equals(table))
            .map(PublishResult::buildId)
            .toList();
    Stream<BuildId> placedBuildIds =
        client.getTableStatus(table).versions().stream()
            .filter(version ->
                version.stage() != VersionState.RETAINED && version.stage() != VersionState.REMOVED)
            .map(VersionStatus::buildId);
    return Stream.concat(placedBuildIds, waitingBuildIds.stream()).toList();
  }

  private static Set<BuildId> getReplacedBuildIds(List<BuildId> servedBuildIds) {
    return servedBuildIds.stream()
        .filter(id -> !id.equals(servedBuildIds.getLast()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean checkBucket(PurgeResult result) {
    if (!result.unfinishedBuildIds().isEmpty()) {
      timeout.printProgress(
          "Builds whose builder may still be running: " + formatList(result.unfinishedBuildIds()));
      return !waitsForCompletion;
    }
    return result.isBucketPurged();
  }

  /** Ends the wait when only decommissioned servers are pending, since they never report again. */
  private boolean checkServers(CoordinatorClient client, List<String> pendingServerIds) {
    if (!waitsForCompletion || pendingServerIds.isEmpty()) {
      return true;
    }
    timeout.printProgress(
        "Servers pending: %d, first %s"
            .formatted(pendingServerIds.size(), pendingServerIds.getFirst()));
    // A token for only some tables sees no servers.
    List<ServerStatus> servers = client.getStatus().servers();
    return !servers.isEmpty()
        && servers.stream().noneMatch(server -> pendingServerIds.contains(server.id()));
  }

  private static String formatList(Collection<?> elements) {
    return elements.isEmpty()
        ? "none"
        : elements.stream().map(Object::toString).collect(Collectors.joining(", "));
  }
}
