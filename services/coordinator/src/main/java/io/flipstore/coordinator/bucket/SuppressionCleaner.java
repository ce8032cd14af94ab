package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.reconciler.state.ClusterState;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * Deletes the files of suppression lists that were replaced or never committed. A new list has only
 * files of the newest list and recent uploads, so a late deletion harms none.
 */
final class SuppressionCleaner {
  static final Duration MIN_AGE = Duration.ofHours(6);

  private SuppressionCleaner() {}

  /** {@code now} is the time by the blob store's clock. */
  static void deleteUnusedFiles(LeaderLoop loop, BlobStore bucket, String table, Instant now)
      throws IOException {
    // The call proves, after the listing, that no later leader has committed another list.
    new SuppressionStore(bucket, table)
        .deleteUnusedObjects(
            now.minus(MIN_AGE),
            () -> loop.callReconciler(reconciler -> getUsedLists(reconciler.getState(), table)));
  }

  private static List<SuppressionListId> getUsedLists(ClusterState state, String name) {
    return state.tables().stream()
        .filter(table -> table.name().equals(name))
        .flatMap(table ->
            Stream.concat(
                Stream.of(table.suppressionList()),
                table.versions().stream()
                    .filter(version ->
                        version.stage() != VersionState.REMOVED
                            && version.stage() != VersionState.RETAINED)
                    .map(version -> version.publication().suppressionList())))
        .toList();
  }
}
