package io.flipstore.partitioner;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.DuplicateReport;
import io.flipstore.format.FileHandle;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionReader;
import io.flipstore.format.PartitionWriter;
import io.flipstore.format.RecordSample;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BasePartition;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The second phase of both builders: sorts buckets into partition files, compares these with the
 * base, writes their patches and uploads them. Thread-safe.
 */
public final class PartitionProducer {
  /** Stores finished files. */
  @FunctionalInterface
  public interface Uploader {
    /** Stores {@code file} under {@code key}, now or later, and then closes it. */
    void uploadFile(String key, FileHandle file, Sha256 sha256) throws IOException;
  }

  private final PartitionPlan plan;
  private final BucketSet buckets;
  private final TemporaryDirectory directory;
  private final BlobStore store;
  private final Uploader uploader;
  private final HashFunction hashFunction;
  private final Map<Integer, RecordSample> samplesByPartition;
  private volatile boolean hasConflicts;

  /** The records of {@code samples} are read back from the finished files. */
  public PartitionProducer(
      PartitionPlan plan,
      BucketSet buckets,
      List<RecordSample> samples,
      TemporaryDirectory directory,
      BlobStore store,
      Uploader uploader) {
    this.plan = plan;
    this.buckets = buckets;
    this.directory = directory;
    this.store = store;
    this.uploader = uploader;
    KeyHasher hasher = new KeyHasher(plan.hashSeed());
    hashFunction = hasher::hashKey;
    samplesByPartition = RecordSample.groupByPartition(samples, hasher, plan.partitionCount());
  }

  /**
   * Produces the partitions from {@code first} to {@code last}, inclusive. After a conflict,
   * nothing more is uploaded, but the sort continues to count all conflicts.
   */
  public List<PartitionResult> producePartitions(
      int first, int last, ExternalSorter sorter, DuplicateReport duplicates) throws IOException {
    try (PartitionSequence sequence = new PartitionSequence(first, duplicates)) {
      sorter.sortRange(buckets, plan.getRange(first, last), sequence);
      sequence.advanceToPartition(last);
      sequence.finishPartition();
      return sequence.results;
    }
  }

  /** Divides a sorted record stream among consecutive partitions, including empty ones. */
  private final class PartitionSequence implements SpillRecord.Consumer, Closeable {
    private final DuplicateReport duplicates;
    private final List<PartitionResult> results = new ArrayList<>();
    private int partition;
    private FileHandle file;
    private PartitionWriter writer;
    private BaseComparer comparer;
    private ValueDigests values;
    private long sampledHash;

    PartitionSequence(int firstPartition, DuplicateReport duplicates) throws IOException {
      this.duplicates = duplicates;
      startPartition(firstPartition);
    }

    @Override
    public void acceptRecord(byte[] data, int offset) throws IOException {
      long hash = SpillRecord.hashKey(hashFunction, data, offset);
      advanceToPartition(KeyHasher.getPartition(hash, plan.partitionCount()));
      int keyStart = offset + SpillRecord.HEADER_BYTES;
      int keyLength = SpillRecord.getKeyLength(data, offset);
      int valueLength = SpillRecord.getValueLength(data, offset);
      writer.add(hash, data, keyStart, keyLength, valueLength);
      comparer.addRecord(hash, data, offset);
      // A key that the input repeats must not fill the sample.
      if (!values.isFull() && hash != sampledHash) {
        sampledHash = hash;
        values.offerValue(data, keyStart + keyLength, valueLength);
      }
    }

    void advanceToPartition(int target) throws IOException {
      while (partition < target) {
        finishPartition();
        startPartition(partition + 1);
      }
    }

    void finishPartition() throws IOException {
      PartitionInfo info = writer.finish();
      writer.close();
      BaseComparer.Counts counts = comparer.finish();
      if (duplicates.hasConflicts()) {
        hasConflicts = true;
      }
      if (hasConflicts) {
        file.close();
      } else {
        info = verifyAndUpload(info);
      }
      comparer.close();
      results.add(new PartitionResult(info, values, counts));
    }

    @Override
    public void close() throws IOException {
      try {
        writer.close();
      } finally {
        comparer.close();
      }
    }

    private void startPartition(int newPartition) throws IOException {
      partition = newPartition;
      file = directory.createFile();
      writer = new PartitionWriter(file, plan.getSpec(partition), duplicates);
      writer.setDictionary(plan.dictionary());
      values = new ValueDigests(plan.partitionCount());
      comparer = new BaseComparer(plan, partition, store, directory.getPath());
      BasePartition base = comparer.getMatchingFile();
      if (base != null) {
        writer.inheritAlphabets(base.getIndex());
      }
    }

    /** Returns {@code info} with the size of the patch. */
    private PartitionInfo verifyAndUpload(PartitionInfo info) throws IOException {
      BuildId buildId = new BuildId(plan.buildId());
      BasePartition base = comparer.getMatchingFile();
      FileHandle patch = directory.createFile();
      boolean hasPatch;
      try (PartitionReader reader = PartitionReader.open(file, buildId, partition)) {
        samplesByPartition.getOrDefault(partition, new RecordSample()).verify(reader);
        hasPatch = base != null && base.tryWritePatch(file, reader.getIndex(), patch);
      }
      uploader.uploadFile(
          BucketLayout.getPartitionKey(plan.table(), buildId, partition),
          file,
          requireNonNull(info.sha256()));
      if (!hasPatch) {
        patch.close();
        return info;
      }
      PartitionInfo patched = info.withPatchBytes(patch.getSizeBytes());
      uploader.uploadFile(
          BucketLayout.getPatchKey(plan.table(), buildId, partition),
          patch,
          Sha256.hashStream(patch.openStream(0)));
      return patched;
    }
  }
}
