package io.flipstore.adminapi.admin;

import io.flipstore.protocol.BuildId;
import java.util.List;

/**
 * The result of one step of a purge.
 *
 * @param buildIds the builds that the step marked or deleted
 * @param isBucketPurged whether the table's old builds are gone from the bucket
 * @param unfinishedBuildIds the builds that a builder may still be writing
 * @param keptBuildIds the builds that stay because they are in use, or newer than all that are
 * @param stoppedPushBuildIds the builds that were to replace the served one, and whose {@code push}
 *     stopped before the leader learned of it
 */
public record PurgeResult(
    List<BuildId> buildIds,
    boolean isBucketPurged,
    List<BuildId> unfinishedBuildIds,
    List<BuildId> keptBuildIds,
    List<BuildId> stoppedPushBuildIds) {
  /** The result of a step that has not examined the bucket. */
  public PurgeResult(List<BuildId> buildIds) {
    this(buildIds, false, List.of(), List.of(), List.of());
  }
}
