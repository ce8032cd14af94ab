package io.flipstore.reconciler.restore;

import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the bucket knows of one table after the coordinators' state was lost.
 *
 * @param highestVersion the highest number among its publish records, or 0
 * @param droppedVersion the highest number at its last drop, or 0
 * @param history null if only releases up to 0.3.0 have written the table's records
 * @param records its newest readable publish records
 * @param builds those of the builds that {@link StateRestorer#getKnownBuilds} names whose manifests
 *     are intact
 * @param deletedBuilds those of them that have no manifest
 * @param suppressionList that of the newest commit record
 */
public record TableWitness(
    String table,
    long highestVersion,
    long droppedVersion,
    TableSettings settings,
    @Nullable Snapshot<TableHistory> history,
    List<RecordedVersion> records,
    Map<BuildId, BuildDescription> builds,
    Set<BuildId> deletedBuilds,
    SuppressionListId suppressionList) {
  /**
   * A publish record. Its facts are those of {@link Publication}.
   *
   * @param dataset null for a lone table
   * @param datasetBuilds the build of every table in the version
   * @param kind null in a record of a release up to 0.3.0, which has no key or flags either
   */
  public record RecordedVersion(
      long version,
      @Nullable String dataset,
      Map<String, BuildId> datasetBuilds,
      @Nullable Long dataTimeMillis,
      @Nullable Long earlierDataTimeMillis,
      long requestedAtMillis,
      @Nullable VersionKind kind,
      String idempotencyKey,
      boolean isForced,
      boolean isCarried,
      boolean isUrgent) {}

  /** Returns a witness with the given manifests. */
  public TableWitness withBuilds(
      Map<BuildId, BuildDescription> newBuilds, Set<BuildId> newDeletedBuilds) {
    return new TableWitness(
        table,
        highestVersion,
        droppedVersion,
        settings,
        history,
        records,
        newBuilds,
        newDeletedBuilds,
        suppressionList);
  }
}
