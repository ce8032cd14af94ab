package io.flipstore.reconciler.state;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.TablePolicy;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one table. It outlives a drop, so that version numbers are never reused.
 *
 * @param highestVersion the highest number ever issued
 * @param activeVersions for each zone, the version that its clients ask for
 * @param versions the recent history, in ascending order
 * @param dataset null for a lone table
 * @param droppedVersion the highest number at the table's last drop, or 0
 * @param hasDiscardedStagedBuild whether servers may hold files of a build that no version names
 */
public record TableRecord(
    String name,
    long highestVersion,
    boolean isFrozen,
    boolean isDropped,
    TablePolicy policy,
    Map<String, Long> activeVersions,
    List<VersionRecord> versions,
    @Nullable String dataset,
    long droppedVersion,
    @Nullable StagedBuildRecord stagedBuild,
    boolean hasDiscardedStagedBuild,
    @Nullable PublishRejection lastRejection) {
  public TableRecord {
    droppedVersion = isDropped ? highestVersion : droppedVersion; // Absent in state format 1.
  }

  /** Creates the record of a lone table without a staged build. */
  public TableRecord(
      String name,
      long highestVersion,
      boolean isFrozen,
      boolean isDropped,
      TablePolicy policy,
      Map<String, Long> activeVersions,
      List<VersionRecord> versions) {
    this(
        name,
        highestVersion,
        isFrozen,
        isDropped,
        policy,
        activeVersions,
        versions,
        null,
        0,
        null,
        false,
        null);
  }
}
