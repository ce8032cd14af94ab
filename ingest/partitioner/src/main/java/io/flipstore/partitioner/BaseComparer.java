package io.flipstore.partitioner;

import io.flipstore.format.HashedRecord;
import io.flipstore.format.PartitionScanner;
import io.flipstore.objectstore.BasePartition;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the sorted records of one new partition with the base's records of the same hashes. Both
 * builds have one seed, so they have one order whatever their partition counts. An unreadable base
 * costs only the counts and the patch. Not thread-safe.
 */
final class BaseComparer implements Closeable {
  /** {@code commonCount} keys are in both builds, and {@code changedCount} of them differ. */
  record Counts(long commonCount, long changedCount, ValueDigests baseValues)
      implements Serializable {}

  private static final Logger LOG = LoggerFactory.getLogger(BaseComparer.class);

  private final PartitionPlan plan;
  private final int partition;
  private final BlobStore store;
  private final Path temporaryDirectory;
  private final HashRange range;
  private final int baseCount;
  private final ValueDigests baseValues;
  private int nextFileIndex;
  private @Nullable BasePartition file;
  private @Nullable PartitionScanner scanner;

  /** The lowest base record that has not been merged; null after the last one or a failure. */
  private @Nullable HashedRecord baseRecord;

  private boolean isBaseReadable;
  private long commonCount;
  private long changedCount;

  BaseComparer(PartitionPlan plan, int partition, BlobStore store, Path temporaryDirectory)
      throws IOException {
    this.plan = plan;
    this.partition = partition;
    this.store = store;
    this.temporaryDirectory = temporaryDirectory;
    range = plan.getRange(partition, partition);
    baseCount = plan.baseFiles().getPartitionCount();
    baseValues = new ValueDigests(plan.partitionCount());
    nextFileIndex = KeyHasher.getPartition(range.minHash(), baseCount);
    isBaseReadable = baseCount > 0;
    if (isBaseReadable) {
      advanceBase();
    }
  }

  /** Returns the base's file of exactly these hashes, or null if there is none to patch. */
  @Nullable BasePartition getMatchingFile() {
    return isBaseReadable && baseCount == plan.partitionCount() ? file : null;
  }

  /** Adds the {@link SpillRecord} at {@code offset}. A repeated key is counted once. */
  void addRecord(long hash, byte[] data, int offset) throws IOException {
    int keyStart = offset + SpillRecord.HEADER_BYTES;
    int keyEnd = keyStart + SpillRecord.getKeyLength(data, offset);
    for (int order = -1; order < 0 && baseRecord != null; advanceBase()) {
      byte[] baseKey = baseRecord.getKey();
      order = Long.compareUnsigned(baseRecord.getHash(), hash);
      if (order == 0) {
        order = Arrays.compareUnsigned(baseKey, 0, baseKey.length, data, keyStart, keyEnd);
      }
      if (order > 0) {
        return;
      }
      if (order == 0) {
        byte[] baseValue = baseRecord.getValue();
        int valueEnd = offset + SpillRecord.getLength(data, offset);
        commonCount++;
        changedCount +=
            Arrays.equals(baseValue, 0, baseValue.length, data, keyEnd, valueEnd) ? 0 : 1;
      }
    }
  }

  /** Returns null if there is no base, or it was unreadable. */
  @Nullable Counts finish() throws IOException {
    while (baseRecord != null && !baseValues.isFull()) {
      advanceBase();
    }
    return isBaseReadable ? new Counts(commonCount, changedCount, baseValues) : null;
  }

  @Override
  public void close() throws IOException {
    try (BasePartition closedFile = file;
        PartitionScanner closedScanner = scanner) {
      file = null;
      scanner = null;
    }
  }

  private void advanceBase() throws IOException {
    try {
      baseRecord = readBaseRecord();
    } catch (IOException e) {
      Interrupts.checkInterrupt();
      LOG.warn(
          "Partition {} gets no patch, and the build no change counts: {}",
          partition,
          e.getMessage());
      isBaseReadable = false;
      baseRecord = null;
    }
    if (baseRecord != null) {
      baseValues.offerValue(baseRecord.getValue(), 0, baseRecord.getValue().length);
    }
  }

  private @Nullable HashedRecord readBaseRecord() throws IOException {
    while (true) {
      HashedRecord record = scanner == null ? null : scanner.readRecord();
      if (record == null) {
        if (nextFileIndex > KeyHasher.getPartition(range.maxHash(), baseCount)) {
          return null;
        }
        openNextFile();
      } else if (Long.compareUnsigned(record.getHash(), range.minHash()) >= 0) {
        return range.contains(record.getHash()) ? record : null;
      }
    }
  }

  private void openNextFile() throws IOException {
    close();
    BasePartition next = plan.baseFiles().openPartition(store, nextFileIndex++);
    file = next;
    long fileMinHash = next.getIndex().getSpec().getMinHash();
    scanner =
        baseCount == plan.partitionCount()
            ? next.downloadRecords(temporaryDirectory)
            : next.openScanner(range.contains(fileMinHash) ? fileMinHash : range.minHash());
  }
}
