package io.flipstore.objectstore;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PartitionInfo;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.io.Serializable;

/** Locates the partition files of a {@link BaseBuild}. It is small enough to send to every task. */
public final class BaseFiles implements Serializable {
  public static final BaseFiles NONE = new BaseFiles("", 0, new long[0]);

  private static final long serialVersionUID = 1L;

  private final String table;
  private final long buildId;
  private final long[] fileSizes;

  BaseFiles(Manifest manifest) {
    this(
        manifest.table(),
        manifest.buildId().value(),
        manifest.partitions().stream().mapToLong(PartitionInfo::sizeBytes).toArray());
  }

  private BaseFiles(String table, long buildId, long[] fileSizes) {
    this.table = table;
    this.buildId = buildId;
    this.fileSizes = fileSizes;
  }

  /** Returns 0 without a base. */
  public int getPartitionCount() {
    return fileSizes.length;
  }

  /** Reads the index of one file. The caller closes the result. */
  public BasePartition openPartition(BlobStore store, int partition) throws IOException {
    BuildId id = new BuildId(buildId);
    String key = BucketLayout.getPartitionKey(table, id, partition);
    BlobReader file = new BlobReader(store.withLongRetries(), key);
    return new BasePartition(
        file, PartitionIndex.load(file, fileSizes[partition], key, id, partition));
  }
}
