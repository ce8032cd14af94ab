package io.flipstore.builder;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.DuplicateReport;
import io.flipstore.format.FileHandle;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionReader;
import io.flipstore.format.PartitionSpec;
import io.flipstore.format.PartitionWriter;
import io.flipstore.format.RecordSample;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BaseFiles;
import io.flipstore.objectstore.BasePartition;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The second phase of a build: sorts the buckets into partition files and patches, and uploads
 * them.
 */
final class PartitionProducer {
  private final BuildContext context;
  private final BucketSet buckets;
  private final BlobStore store;
  private final BaseFiles baseFiles;
  private final PartitionUploader uploader;
  private final HashFunction hashFunction;
  private final Map<Integer, RecordSample> samplesByPartition;
  private final PartitionInfo[] partitions;
  private final AtomicInteger nextTask = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile boolean hasConflicts;

  PartitionProducer(
      BuildContext context,
      BucketSet buckets,
      List<RecordSample> samples,
      BlobStore store,
      PartitionUploader uploader) {
    this.store = store;
    this.context = context;
    this.buckets = buckets;
    this.uploader = uploader;
    int partitionCount =
        Objects.requireNonNullElse(
            context.settings().partitionCount(),
            context.base().choosePartitionCount(buckets.getRawBytes(), buckets.getRecordCount()));
    partitions = new PartitionInfo[partitionCount];
    baseFiles = context.base().getFiles(partitionCount);
    KeyHasher hasher = new KeyHasher(context.hashSeed());
    hashFunction = context.createHashFunction();
    samplesByPartition = RecordSample.groupByPartition(samples, hasher, partitionCount);
  }

  /** After a conflict, nothing more is uploaded, but the sort continues to count all conflicts. */
  DuplicateReport producePartitions() throws IOException {
    List<DuplicateReport> reports =
        context.runPhase(
            BuildProgress.Phase.WRITING,
            this::runTasks,
            () -> finishedCount.get() / (double) partitions.length);
    uploader.awaitUploads();
    return reports.stream().reduce(DuplicateReport::merge).orElseThrow();
  }

  List<PartitionInfo> getPartitions() {
    return List.of(partitions);
  }

  /** A task is one partition, or the consecutive partitions that make up about one bucket. */
  private DuplicateReport runTasks() throws IOException {
    ExternalSorter sorter =
        new ExternalSorter(
            hashFunction, context.settings().getWorkerMemoryBytes(), context.directory());
    DuplicateReport duplicates = new DuplicateReport();
    int taskCount = Math.min(partitions.length, buckets.getBucketCount());
    for (int task = nextTask.getAndIncrement();
        task < taskCount;
        task = nextTask.getAndIncrement()) {
      int start = task * partitions.length / taskCount;
      int last = (task + 1) * partitions.length / taskCount - 1;
      HashRange range = new HashRange(getSpec(start).getMinHash(), getSpec(last).getMaxHash());
      try (PartitionSequence sequence = new PartitionSequence(start, duplicates)) {
        sorter.sortRange(buckets, range, sequence);
        sequence.advanceToPartition(last);
        sequence.finishPartition();
      }
    }
    return duplicates;
  }

  private PartitionSpec getSpec(int partition) {
    return new PartitionSpec(context.buildId(), context.hashSeed(), partition, partitions.length);
  }

  private void verifyAndUpload(int partition, FileHandle file, Optional<BasePartition> base)
      throws IOException {
    PartitionInfo info = partitions[partition];
    FileHandle patch = context.directory().createFile();
    boolean hasPatch;
    try (PartitionReader reader = PartitionReader.open(file, context.buildId(), partition)) {
      samplesByPartition.getOrDefault(partition, new RecordSample()).verify(reader);
      hasPatch = base.isPresent() && base.get().tryWritePatch(file, reader.getIndex(), patch);
    }
    uploader.startUpload(
        BucketLayout.getPartitionKey(context.table(), context.buildId(), partition),
        file,
        requireNonNull(info.sha256()));
    if (hasPatch) {
      partitions[partition] = info.withPatchBytes(patch.getSizeBytes());
      uploader.startUpload(
          BucketLayout.getPatchKey(context.table(), context.buildId(), partition),
          patch,
          Sha256.hashStream(patch.openStream(0)));
    } else {
      patch.close();
    }
  }

  /** Divides a sorted record stream among consecutive partitions, including empty ones. */
  private final class PartitionSequence implements SpillRecord.Consumer, Closeable {
    private final DuplicateReport duplicates;
    private int partition;
    private FileHandle file;
    private PartitionWriter writer;
    private Optional<BasePartition> base;

    PartitionSequence(int firstPartition, DuplicateReport duplicates) throws IOException {
      this.duplicates = duplicates;
      startPartition(firstPartition);
    }

    @Override
    public void acceptRecord(byte[] data, int offset) throws IOException {
      long hash = SpillRecord.hashKey(hashFunction, data, offset);
      advanceToPartition(KeyHasher.getPartition(hash, partitions.length));
      writer.add(
          hash,
          data,
          offset + SpillRecord.HEADER_BYTES,
          SpillRecord.getKeyLength(data, offset),
          SpillRecord.getValueLength(data, offset));
    }

    void advanceToPartition(int target) throws IOException {
      while (partition < target) {
        finishPartition();
        startPartition(partition + 1);
      }
    }

    void finishPartition() throws IOException {
      partitions[partition] = writer.finish();
      writer.close();
      if (duplicates.hasConflicts()) {
        hasConflicts = true;
      }
      if (hasConflicts) {
        file.close();
      } else {
        verifyAndUpload(partition, file, base);
      }
      finishedCount.incrementAndGet();
    }

    @Override
    public void close() throws IOException {
      writer.close();
    }

    private void startPartition(int newPartition) throws IOException {
      partition = newPartition;
      file = context.directory().createFile();
      writer = new PartitionWriter(file, getSpec(partition), duplicates);
      base = baseFiles.openPartition(store, partition);
      base.map(BasePartition::getIndex).ifPresent(writer::inheritAlphabets);
    }
  }
}
