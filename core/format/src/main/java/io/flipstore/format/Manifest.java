package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete build. It is stored last, so its presence marks the build as finished.
 *
 * @param formatVersion the format of the manifest and of every partition file
 * @param partitions one entry per partition, in partition order
 * @param baseBuildId the build of the same table that the patches apply to; null without patches
 */
public record Manifest(
    int formatVersion,
    String table,
    BuildId buildId,
    long hashSeed,
    Instant createdAt,
    String keyColumn,
    List<String> valueColumns,
    List<PartitionInfo> partitions,
    InputStatistics statistics,
    @Nullable BuildId baseBuildId,
    ContentSummary content) {
  /** The format that every release reads. */
  public static final int FORMAT_VERSION = 1;

  /** The highest format that this release reads. Its files have a {@link ValueDictionary}. */
  public static final int DICTIONARY_FORMAT_VERSION = 2;

  public Manifest {
    Limits.checkTableName(table);
    PartitionCounts.checkCount(partitions.size());
    valueColumns = List.copyOf(valueColumns);
    partitions = List.copyOf(partitions);
  }

  /** A manifest without a summary of its content. */
  public Manifest(
      int formatVersion,
      String table,
      BuildId buildId,
      long hashSeed,
      Instant createdAt,
      String keyColumn,
      List<String> valueColumns,
      List<PartitionInfo> partitions,
      InputStatistics statistics,
      @Nullable BuildId baseBuildId) {
    this(
        formatVersion,
        table,
        buildId,
        hashSeed,
        createdAt,
        keyColumn,
        valueColumns,
        partitions,
        statistics,
        baseBuildId,
        ContentSummary.NONE);
  }

  /** A manifest with neither statistics nor patches. */
  public Manifest(
      int formatVersion,
      String table,
      BuildId buildId,
      long hashSeed,
      Instant createdAt,
      String keyColumn,
      List<String> valueColumns,
      List<PartitionInfo> partitions) {
    this(
        formatVersion,
        table,
        buildId,
        hashSeed,
        createdAt,
        keyColumn,
        valueColumns,
        partitions,
        InputStatistics.NONE,
        null);
  }

  public Manifest withStatistics(InputStatistics statistics) {
    return new Manifest(
        formatVersion,
        table,
        buildId,
        hashSeed,
        createdAt,
        keyColumn,
        valueColumns,
        partitions,
        statistics,
        baseBuildId,
        content);
  }

  public Manifest withBaseBuildId(@Nullable BuildId id) {
    return new Manifest(
        formatVersion,
        table,
        buildId,
        hashSeed,
        createdAt,
        keyColumn,
        valueColumns,
        partitions,
        statistics,
        id,
        content);
  }

  public Manifest withPartitions(List<PartitionInfo> entries) {
    return new Manifest(
        formatVersion,
        table,
        buildId,
        hashSeed,
        createdAt,
        keyColumn,
        valueColumns,
        entries,
        statistics,
        baseBuildId,
        content);
  }

  public Manifest withContent(ContentSummary summary) {
    return new Manifest(
        formatVersion,
        table,
        buildId,
        hashSeed,
        createdAt,
        keyColumn,
        valueColumns,
        partitions,
        statistics,
        baseBuildId,
        summary);
  }

  /**
   * Returns a digest of the set of records, which does not depend on the build id, seed, partition
   * count or builder. It is not cryptographic. Empty for a build of release 0.1.0.
   */
  public OptionalLong getContentDigest() {
    long sum = 0;
    for (PartitionInfo partition : partitions) {
      if (partition.contentDigest() == null) {
        return OptionalLong.empty();
      }
      sum += partition.contentDigest();
    }
    return OptionalLong.of(sum);
  }

  /** Returns the number of bytes that one copy downloads if its servers hold the base build. */
  public long getTransferBytes() {
    return partitions.stream().mapToLong(PartitionInfo::getTransferBytes).sum();
  }

  /** Returns what patches save of the download of one copy. */
  public long getSavedBytes() {
    return getSizeBytes() - getTransferBytes();
  }

  public int getPartitionCount() {
    return partitions.size();
  }

  public long getRecordCount() {
    return partitions.stream().mapToLong(PartitionInfo::recordCount).sum();
  }

  /** Returns the total size of the partition files. */
  public long getSizeBytes() {
    return partitions.stream().mapToLong(PartitionInfo::sizeBytes).sum();
  }

  /** Returns the total length of keys and values before encoding. */
  public long getRawBytes() {
    return partitions.stream().mapToLong(PartitionInfo::rawBytes).sum();
  }
}
