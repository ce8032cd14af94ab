package io.flipstore.builder;

import io.flipstore.format.HashedRecord;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionScanner;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.partitioner.HashRange;
import io.flipstore.partitioner.Interrupts;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Streams the records of a build within a hash range, by hash and key. Not thread-safe. */
final class BuildScanner implements Closeable {
  private final BuildInspector inspector;
  private final HashRange range;
  private final int lastPartition;
  private int partition;
  private PartitionScanner scanner;

  BuildScanner(BlobStore store, Manifest manifest, HashRange range) throws IOException {
    this.range = range;
    inspector = new BuildInspector(store, manifest);
    partition = KeyHasher.getPartition(range.minHash(), manifest.getPartitionCount());
    lastPartition = KeyHasher.getPartition(range.maxHash(), manifest.getPartitionCount());
    scanner = inspector.openScanner(partition);
  }

  /** Returns null after the last record. */
  @Nullable HashedRecord readRecord() throws IOException {
    while (true) {
      Interrupts.checkInterrupt();
      HashedRecord record = scanner.readRecord();
      if (record == null) {
        if (partition == lastPartition) {
          return null;
        }
        scanner.close();
        scanner = inspector.openScanner(++partition);
      } else if (range.contains(record.getHash())) {
        return record;
      }
    }
  }

  @Override
  public void close() throws IOException {
    scanner.close();
  }
}
