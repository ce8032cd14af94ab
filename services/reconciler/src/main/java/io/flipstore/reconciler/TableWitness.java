package io.flipstore.reconciler;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.TableSettings;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the bucket knows of one table after the coordinators' state was lost.
 *
 * @param highestVersion the highest number among its publish records, or 0
 * @param droppedVersion the highest number at its last drop, or 0
 * @param builds those of the builds that {@link StateRestorer#getKnownBuilds} names whose manifests
 *     exist
 */
public record TableWitness(
    String table,
    long highestVersion,
    long droppedVersion,
    TableSettings settings,
    @Nullable LastRecord lastRecord,
    Map<BuildId, BuildDescription> builds) {
  /**
   * The table's last publish record. The data times are those of {@code Publication}.
   *
   * @param dataset null for a lone table
   * @param datasetBuilds the build of every table in the version
   */
  public record LastRecord(
      long version,
      @Nullable String dataset,
      Map<String, BuildId> datasetBuilds,
      @Nullable Long dataTimeMillis,
      @Nullable Long earlierDataTimeMillis) {}
}
