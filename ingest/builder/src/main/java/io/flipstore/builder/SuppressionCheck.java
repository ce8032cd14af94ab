package io.flipstore.builder;

import io.flipstore.format.FileHandle;
import io.flipstore.format.HashedRecord;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionScanner;
import io.flipstore.format.PositionalReader;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.DataInputStream;
import java.io.IOException;

/**
 * Refuses the copy of a row that the source suppresses and the target would serve. A copy cannot
 * leave the row out, because its id names its exact files. Thread-safe.
 */
final class SuppressionCheck {
  private final SuppressionStore sourceLists;
  private final SuppressionListId sourceListId;
  private final SuppressionList sourceList;
  private final SuppressionList targetList;
  private final BlobStore target;
  private final Manifest manifest;

  SuppressionCheck(BlobStore source, BlobStore target, Manifest manifest) throws IOException {
    this.target = target.withLongRetries();
    this.manifest = manifest;
    sourceLists = new SuppressionStore(source.withLongRetries(), manifest.table());
    sourceListId = sourceLists.readCurrentId();
    sourceList = sourceLists.readCurrentList();
    targetList =
        sourceList.getKeyCount() == 0
            ? SuppressionList.EMPTY
            : new SuppressionStore(this.target, manifest.table()).readCurrentList();
  }

  /** Returns whether the source's list has changed since this check was created. */
  boolean isOutdated() throws IOException {
    return !sourceLists.readCurrentId().equals(sourceListId);
  }

  /** Checks a local file before its upload. */
  void checkFile(int partition, FileHandle file) throws IOException {
    if (sourceList.getKeyCount() == 0) {
      return;
    }
    PartitionInfo info = manifest.partitions().get(partition);
    PositionalReader reader =
        (offset, destination) ->
            new DataInputStream(file.openStream(offset))
                .readFully(
                    destination.array(),
                    destination.arrayOffset() + destination.position(),
                    destination.remaining());
    PartitionIndex index =
        PartitionIndex.load(
            reader,
            info.sizeBytes(),
            BucketLayout.getPartitionFileName(partition),
            manifest.buildId(),
            partition);
    checkRecords(new PartitionScanner((offset, _) -> file.openStream(offset), index, info));
  }

  void checkTargetFile(int partition) throws IOException {
    if (sourceList.getKeyCount() > 0) {
      checkRecords(new BuildInspector(target, manifest).openScanner(partition));
    }
  }

  private void checkRecords(PartitionScanner scanner) throws IOException {
    try (scanner) {
      for (HashedRecord row = scanner.readRecord(); row != null; row = scanner.readRecord()) {
        if (sourceList.containsKey(row.getKey()) && !targetList.containsKey(row.getKey())) {
          throw new IOException(
              "Build %s of table %s has a key that is suppressed in the source cluster and not in the target. Suppress the same keys there, or copy a new build, which leaves them out"
                  .formatted(manifest.buildId(), manifest.table()));
        }
      }
    }
  }
}
