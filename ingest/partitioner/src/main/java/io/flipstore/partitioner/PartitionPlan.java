package io.flipstore.partitioner;

import io.flipstore.format.PartitionSpec;
import io.flipstore.format.ValueDictionary;
import io.flipstore.objectstore.BaseFiles;
import io.flipstore.protocol.BuildId;
import java.io.Serializable;

/** All that decides a build's files, apart from its records. Spark sends it to every task. */
public record PartitionPlan(
    String table,
    long buildId,
    long hashSeed,
    int partitionCount,
    BaseFiles baseFiles,
    ValueDictionary dictionary)
    implements Serializable {
  /** Plans a build of format 1. */
  public PartitionPlan(
      String table, long buildId, long hashSeed, int partitionCount, BaseFiles baseFiles) {
    this(table, buildId, hashSeed, partitionCount, baseFiles, ValueDictionary.NONE);
  }

  PartitionPlan withDictionary(ValueDictionary newDictionary) {
    return new PartitionPlan(table, buildId, hashSeed, partitionCount, baseFiles, newDictionary);
  }

  public PartitionSpec getSpec(int partition) {
    return new PartitionSpec(new BuildId(buildId), hashSeed, partition, partitionCount);
  }

  /** Returns the hashes of the partitions from {@code first} to {@code last}, inclusive. */
  public HashRange getRange(int first, int last) {
    return new HashRange(getSpec(first).getMinHash(), getSpec(last).getMaxHash());
  }
}
