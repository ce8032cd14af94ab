package io.flipstore.builder;

import io.flipstore.builder.BuildProgress.Phase;
import io.flipstore.format.HashedRecord;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionReader;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.partitioner.BucketSet;
import io.flipstore.partitioner.BucketWriter;
import io.flipstore.partitioner.ExternalSorter;
import io.flipstore.partitioner.HashFunction;
import io.flipstore.partitioner.HashRange;
import io.flipstore.partitioner.SpillRecord;
import io.flipstore.partitioner.TemporaryDirectory;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares two finished builds in bounded memory.
 *
 * <p>Builds with one hash seed have one record order, whatever their partition counts, so they are
 * merged as streams. Otherwise the old build is first sorted into the new one's order on disk.
 */
public final class BuildComparer {
  private static final int MIN_SAMPLE_PARTITION_COUNT = 4;
  private static final double TARGET_SAMPLE_RECORD_COUNT = 100_000;
  private static final int MAX_LOOKUP_COUNT = 2_000;
  private static final long MAX_SAMPLE_BYTES = 32 << 20;

  /** Lookups wait for the bucket, so their threads are limited by memory and not by cores. */
  private static final int MAX_LOOKUP_THREAD_COUNT = 32;

  /** Receives a sampled record, and the value of its key in the other build. */
  @FunctionalInterface
  private interface LookupConsumer {
    void acceptLookup(HashedRecord record, byte @Nullable [] otherValue) throws IOException;
  }

  private final BlobStore store;
  private final Manifest oldBuild;
  private final Manifest newBuild;
  private final BuildSettings settings;
  private final int lookupThreadCount;
  private final BuildProgress progress;

  /** Uses the threads, memory and temporary directory of {@code settings}. */
  public BuildComparer(
      BlobStore store,
      Manifest oldBuild,
      Manifest newBuild,
      BuildSettings settings,
      BuildProgress progress) {
    this.store = store;
    this.oldBuild = oldBuild;
    this.newBuild = newBuild;
    this.settings = settings.reserveRecordMemory(Limits.MAX_VALUE_BYTES);
    lookupThreadCount =
        settings
            .withThreadCount(MAX_LOOKUP_THREAD_COUNT)
            .reserveRecordMemory(Limits.MAX_VALUE_BYTES)
            .getWorkerCount();
    this.progress = progress;
  }

  /** Compares every key and value. */
  public BuildDiff compareAll() throws IOException {
    return oldBuild.hashSeed() == newBuild.hashSeed() ? mergePartitions(1) : sortAndMerge();
  }

  /** Estimates from the lowest hashes, which are a uniform sample of the keys. */
  public BuildDiff compareSample() throws IOException {
    if (oldBuild.hashSeed() != newBuild.hashSeed()) {
      return lookUpSamples();
    }
    return mergePartitions(
        Math.min(
            TARGET_SAMPLE_RECORD_COUNT
                / Math.max(oldBuild.getRecordCount(), newBuild.getRecordCount()),
            (double) MAX_SAMPLE_BYTES
                / Math.max(oldBuild.getSizeBytes(), newBuild.getSizeBytes())));
  }

  private BuildDiff mergePartitions(double fraction) throws IOException {
    DiffCollector collector = createCollector();
    // With the ranges of the larger partitions, no file is read more than twice.
    Manifest rangeBuild =
        oldBuild.getPartitionCount() < newBuild.getPartitionCount() ? oldBuild : newBuild;
    int partitionCount = rangeBuild.getPartitionCount();
    runPhase(
        Phase.COMPARING,
        (int)
            Math.min(
                partitionCount,
                Math.max(MIN_SAMPLE_PARTITION_COUNT, Math.ceil(fraction * partitionCount))),
        () -> partition -> mergeRange(HashRange.ofPartition(rangeBuild, partition), collector));
    return collector.createDiff();
  }

  private DiffCollector createCollector() throws IOException {
    return new DiffCollector(
        oldBuild, newBuild, new SuppressionStore(store, newBuild.table()).readCurrentList());
  }

  private void mergeRange(HashRange range, DiffCollector collector) throws IOException {
    try (BuildScanner oldRecords = new BuildScanner(store, oldBuild, range);
        BuildScanner newRecords = new BuildScanner(store, newBuild, range)) {
      DiffMerger merger = new DiffMerger(newRecords, collector);
      for (HashedRecord record; (record = oldRecords.readRecord()) != null; ) {
        merger.addOldRecord(record);
      }
      merger.finish();
    }
  }

  private BuildDiff sortAndMerge() throws IOException {
    DiffCollector collector = createCollector();
    HashFunction hashFunction = new KeyHasher(newBuild.hashSeed())::hashKey;
    try (TemporaryDirectory directory = new TemporaryDirectory(settings.temporaryDirectory());
        BucketSet buckets =
            new BucketSet(HashRange.ALL, TableBuilder.BUCKET_INDEX_BITS, directory)) {
      runPhase(
          Phase.READING,
          oldBuild.getPartitionCount(),
          () -> createDistributor(buckets, hashFunction));
      runPhase(
          Phase.COMPARING,
          newBuild.getPartitionCount(),
          () -> {
            // The other half is left to the chunks that the buckets retain.
            ExternalSorter sorter =
                new ExternalSorter(hashFunction, settings.getWorkerMemoryBytes() / 2, directory);
            return partition -> {
              HashRange range = HashRange.ofPartition(newBuild, partition);
              try (BuildScanner newRecords = new BuildScanner(store, newBuild, range)) {
                DiffMerger merger = new DiffMerger(newRecords, collector);
                sorter.sortRange(
                    buckets,
                    range,
                    (data, offset) -> merger.addOldRecord(copyRecord(hashFunction, data, offset)));
                merger.finish();
              }
            };
          });
    }
    return collector.createDiff();
  }

  private Workers.IndexWorker createDistributor(BucketSet buckets, HashFunction hashFunction) {
    BucketWriter writer =
        new BucketWriter(buckets, hashFunction, InputDistributor.chooseBufferBytes(settings));
    return new Workers.IndexWorker() {
      @Override
      public void processIndex(int partition) throws IOException {
        try (BuildScanner records =
            new BuildScanner(store, oldBuild, HashRange.ofPartition(oldBuild, partition))) {
          for (HashedRecord record; (record = records.readRecord()) != null; ) {
            byte[] key = record.getKey();
            writer.addRecord(key, 0, key.length, record.getValue(), 0, record.getValue().length);
          }
        }
      }

      @Override
      public void finish() throws IOException {
        writer.finish();
      }
    };
  }

  private static HashedRecord copyRecord(HashFunction hashFunction, byte[] data, int offset) {
    int keyStart = offset + SpillRecord.HEADER_BYTES;
    int keyEnd = keyStart + SpillRecord.getKeyLength(data, offset);
    return new HashedRecord(
        SpillRecord.hashKey(hashFunction, data, offset),
        Arrays.copyOfRange(data, keyStart, keyEnd),
        Arrays.copyOfRange(data, keyEnd, offset + SpillRecord.getLength(data, offset)));
  }

  /** With different seeds, the keys of one partition are spread over all of the other build's. */
  private BuildDiff lookUpSamples() throws IOException {
    DiffCollector collector = createCollector();
    List<HashedRecord> oldSample = readSample(oldBuild);
    lookUpRecords(
        Phase.READING,
        oldSample,
        newBuild,
        (record, newValue) -> {
          if (newValue == null) {
            collector.addRemovedRecord(record);
          }
        });
    lookUpRecords(Phase.COMPARING, readSample(newBuild), oldBuild, collector::addNewRecord);
    return collector.createDiff(oldSample.size());
  }

  private List<HashedRecord> readSample(Manifest build) throws IOException {
    List<HashedRecord> sample = new ArrayList<>();
    long sizeBytes = 0;
    try (BuildScanner records = new BuildScanner(store, build, HashRange.ALL)) {
      HashedRecord record;
      while (sample.size() < MAX_LOOKUP_COUNT
          && sizeBytes < MAX_SAMPLE_BYTES
          && (record = records.readRecord()) != null) {
        sample.add(record);
        sizeBytes += record.getValue().length;
      }
    }
    return sample;
  }

  private void lookUpRecords(
      Phase phase, List<HashedRecord> records, Manifest build, LookupConsumer consumer)
      throws IOException {
    KeyHasher hasher = new KeyHasher(build.hashSeed());
    Map<Integer, List<HashedRecord>> recordsByPartition = new HashMap<>();
    for (HashedRecord record : records) {
      int partition =
          KeyHasher.getPartition(hasher.hashKey(record.getKey()), build.getPartitionCount());
      recordsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(record);
    }
    List<Map.Entry<Integer, List<HashedRecord>>> groups =
        List.copyOf(recordsByPartition.entrySet());
    BuildInspector inspector = new BuildInspector(store, build);
    Workers.processIndexes(
        groups.size(),
        lookupThreadCount,
        () ->
            index -> {
              try (PartitionReader reader = inspector.openPartition(groups.get(index).getKey())) {
                for (HashedRecord record : groups.get(index).getValue()) {
                  consumer.acceptLookup(record, reader.get(record.getKey()));
                }
              }
            },
        fraction -> progress.reportProgress(phase, fraction));
  }

  private void runPhase(Phase phase, int indexCount, Supplier<Workers.IndexWorker> workers)
      throws IOException {
    Workers.processIndexes(
        indexCount,
        settings.getWorkerCount(),
        workers,
        fraction -> progress.reportProgress(phase, fraction));
  }
}
