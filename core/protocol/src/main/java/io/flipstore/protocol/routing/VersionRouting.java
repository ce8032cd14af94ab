package io.flipstore.protocol.routing;

import io.flipstore.protocol.BuildId;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The placement of one version. After a rollback, two versions have the same {@code buildId}.
 *
 * @param partitions the replicas of each partition, by partition index
 */
public record VersionRouting(
    long version,
    BuildId buildId,
    long hashSeed,
    VersionPhase phase,
    ReplicaLists partitions,
    TaggedFields fields) {
  /**
   * The {@code version} of a build that is staged but not published. It is below every client's
   * minimum version, and servers answer no lookup from it.
   */
  public static final long UNPUBLISHED = -1;

  /** Like {@link #UNPUBLISHED}, for a download whose version waits behind a suppression. */
  public static final long RENUMBERED = -2;

  /**
   * The dataset that issued the version, for a restore; absent for a lone table's version. Clients
   * use {@link TableRouting#getDataset()}, which changes only at the end of a join.
   */
  public static final TaggedField<String> ISSUING_DATASET = TaggedField.ofString(2);

  /** The creation time in the build's manifest. Coordinators of release 0.1.0 leave it at 0. */
  public static final TaggedField<Long> BUILT_AT_MILLIS =
      new TaggedField<>(7, 0L, ByteBuf::writeLong, ByteBuf::readLong);

  /** The source of {@link #isAnnounced()}. Coordinators before release 0.3.0 leave it false. */
  public static final TaggedField<Boolean> IS_UNANNOUNCED =
      new TaggedField<>(11, false, ByteBuf::writeBoolean, ByteBuf::readBoolean);

  /** Whether servers download the version at full speed while its swap is pending. */
  public static final TaggedField<Boolean> IS_URGENT =
      new TaggedField<>(17, false, ByteBuf::writeBoolean, ByteBuf::readBoolean);

  /** The keys that are absent in this version, whatever its build has. */
  public static final TaggedField<SuppressionListId> SUPPRESSION_LIST =
      new TaggedField<>(
          40, SuppressionListId.NONE, SuppressionListId::writeId, SuppressionListId::readId);

  public VersionRouting(
      long version,
      BuildId buildId,
      long hashSeed,
      VersionPhase phase,
      List<List<Replica>> partitions) {
    this(version, buildId, hashSeed, phase, ReplicaLists.copyOf(partitions), TaggedFields.EMPTY);
  }

  public VersionRouting withFields(TaggedFields newFields) {
    return new VersionRouting(version, buildId, hashSeed, phase, partitions, newFields);
  }

  public boolean isPublished() {
    return version >= 0;
  }

  /**
   * Returns whether a client may have read this version under a later routing. No client does until
   * every {@link ServerQuorum} has a routing in which this is true.
   */
  public boolean isAnnounced() {
    return isPublished() && !fields.getValue(IS_UNANNOUNCED);
  }

  public int partitionCount() {
    return partitions.size();
  }

  VersionRouting withPartitions(ReplicaLists newPartitions) {
    return new VersionRouting(version, buildId, hashSeed, phase, newPartitions, fields);
  }
}
