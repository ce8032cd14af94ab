package io.flipstore.protocol.routing;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one table.
 *
 * @param activeVersions for each zone, the version that its clients ask for; no entry before the
 *     zone's first flip
 * @param versions every version whose files servers should hold, in ascending order
 */
public record TableRouting(
    String name,
    Map<String, Long> activeVersions,
    List<VersionRouting> versions,
    TaggedFields fields) {
  /** The source of {@link #getDataset()}; absent for a table that is a dataset of its own. */
  public static final TaggedField<String> DATASET = TaggedField.ofString(1);

  /** In ascending order. Coordinators up to release 0.3.0 leave it empty. */
  public static final TaggedField<List<UnrecordedRollback>> UNRECORDED_ROLLBACKS =
      new TaggedField<>(
          2, List.of(), UnrecordedRollback::writeRollbacks, UnrecordedRollback::readRollbacks);

  /**
   * Whether the newest version is an automatic rollback, after which the leader is to publish the
   * cancelled version again. Coordinators up to release 0.3.0 leave it false.
   */
  public static final TaggedField<Boolean> HAS_WAITING_RETRY =
      new TaggedField<>(3, false, ByteBuf::writeBoolean, ByteBuf::readBoolean);

  /**
   * The newest list. Servers load it at once, so that a rollback in a later outage of the bucket
   * has it.
   */
  public static final TaggedField<SuppressionListId> SUPPRESSION_LIST =
      new TaggedField<>(
          40, SuppressionListId.NONE, SuppressionListId::writeId, SuppressionListId::readId);

  public TableRouting {
    activeVersions = SortedMaps.copyOf(activeVersions);
    versions = List.copyOf(versions);
  }

  public TableRouting(
      String name, Map<String, Long> activeVersions, List<VersionRouting> versions) {
    this(name, activeVersions, versions, TaggedFields.EMPTY);
  }

  /**
   * Returns the name of the dataset whose version numbers this table shares, which for a lone table
   * is its own name. The tables of a dataset have the same downloading and activated versions,
   * except that a table lacks those before its first build.
   *
   * <p>The name changes when the table has joined a dataset. Every version of the dataset that can
   * then be requested is above all numbers that its tables had before the join.
   */
  public String getDataset() {
    String dataset = fields.getValue(DATASET);
    return dataset.isEmpty() ? name : dataset;
  }

  /** Returns whether the table has a version other than a staged build. */
  public boolean hasPublishedVersion() {
    return versions.stream().anyMatch(VersionRouting::isPublished);
  }

  public @Nullable VersionRouting findVersion(long version) {
    for (VersionRouting candidate : versions) {
      if (candidate.version() == version) {
        return candidate;
      }
    }
    return null;
  }
}
