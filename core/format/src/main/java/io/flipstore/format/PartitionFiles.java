package io.flipstore.format;

import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Writes partition files from tables that fit in memory. */
public final class PartitionFiles {
  private PartitionFiles() {}

  /**
   * Writes those of a table's unsorted {@code records} that belong to the partition.
   *
   * @throws IllegalArgumentException if a key has different values
   */
  public static PartitionInfo write(
      Path path, PartitionSpec spec, Collection<? extends Map.Entry<byte[], byte[]>> records)
      throws IOException {
    KeyHasher hasher = new KeyHasher(spec.hashSeed());
    List<HashedRecord> selected = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> record : records) {
      long hash = hasher.hashKey(record.getKey());
      if (KeyHasher.getPartition(hash, spec.partitionCount()) == spec.partition()) {
        selected.add(new HashedRecord(hash, record.getKey(), record.getValue()));
      }
    }
    return writeHashedRecords(path, spec, selected, ValueDictionary.NONE);
  }

  static PartitionInfo writeHashedRecords(
      Path path, PartitionSpec spec, List<HashedRecord> records, ValueDictionary dictionary)
      throws IOException {
    DuplicateReport duplicates = new DuplicateReport();
    try (PartitionWriter writer = new PartitionWriter(path, spec, duplicates)) {
      writer.setDictionary(dictionary);
      for (HashedRecord record : records.stream().sorted(HashedRecord.FILE_ORDER).toList()) {
        writer.add(record.getHash(), record.getKey(), record.getValue());
      }
      if (duplicates.hasConflicts()) {
        throw new IllegalArgumentException(duplicates.describeConflicts());
      }
      return writer.finish();
    }
  }
}
