package io.flipstore.storage;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.time.Instant;
import java.util.List;

/**
 * Describes a complete build. It is stored last, so its presence marks the build as finished.
 *
 * @param formatVersion the format of the manifest and of every partition file
 * @param partitions one entry per partition, in partition order
 */
public record Manifest(
    int formatVersion,
    String table,
    BuildId buildId,
    long hashSeed,
    Instant createdAt,
    String keyColumn,
    List<String> valueColumns,
    List<PartitionInfo> partitions) {
  /** The format version that this release writes and reads. */
  public static final int FORMAT_VERSION = 1;

  public Manifest {
    Limits.checkTableName(table);
    PartitionCounts.checkCount(partitions.size());
    valueColumns = List.copyOf(valueColumns);
    partitions = List.copyOf(partitions);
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
