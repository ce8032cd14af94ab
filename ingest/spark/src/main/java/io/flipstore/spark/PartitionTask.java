package io.flipstore.spark;

import io.flipstore.format.DuplicateReport;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.partitioner.BucketSet;
import io.flipstore.partitioner.ExternalSorter;
import io.flipstore.partitioner.HashFunction;
import io.flipstore.partitioner.PartitionPlan;
import io.flipstore.partitioner.PartitionProducer;
import io.flipstore.partitioner.PartitionResult;
import io.flipstore.partitioner.RecordDistributor;
import io.flipstore.partitioner.RecordTotals;
import io.flipstore.partitioner.SpillRecord;
import io.flipstore.partitioner.TemporaryDirectory;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.SparkFiles;
import org.apache.spark.api.java.function.Function2;

/**
 * Sorts one shard, in bounded memory, and uploads its partition files and patches. Any number of
 * attempts may run, at any time: only the first upload is stored, and every other attempt checks
 * that the stored file equals its own. So the manifest describes the stored file, whichever
 * attempt's result Spark accepts.
 *
 * @param shardBytes the average size of a shard's keys and values
 */
record PartitionTask(
    StoreConnector connector,
    PartitionPlan plan,
    int shardCount,
    long shardBytes,
    SharedList suppressed)
    implements Function2<Integer, Iterator<byte[]>, Iterator<PartitionTask.Result>> {

  record Result(
      List<PartitionResult> partitions,
      RecordTotals totals,
      DuplicateReport duplicates,
      boolean differsFromStoredFile)
      implements Serializable {}

  private static final long TARGET_BUCKET_BYTES = 2 << 20;
  private static final int MAX_BUCKET_INDEX_BITS = 8;
  private static final long WRITE_BUFFER_BYTES = 8 << 20;
  private static final long SORT_MEMORY_BYTES = 32 << 20;

  @Override
  public Iterator<Result> call(Integer shard, Iterator<byte[]> chunks) throws IOException {
    if (shard == shardCount) { // This Spark partition has the summaries of the map tasks.
      return Collections.emptyIterator();
    }
    try (BlobStore store = connector.openStore()) {
      return List.of(produceShard(shard, chunks, Path.of(SparkFiles.getRootDirectory()), store))
          .iterator();
    }
  }

  Result produceShard(int shard, Iterator<byte[]> chunks, Path temporaryDirectory, BlobStore store)
      throws IOException {
    int partitionsPerShard = plan.partitionCount() / shardCount;
    int first = shard * partitionsPerShard;
    int last = first + partitionsPerShard - 1;
    HashFunction hashFunction = new KeyHasher(plan.hashSeed())::hashKey;
    try (TemporaryDirectory directory = new TemporaryDirectory(temporaryDirectory);
        BucketSet buckets =
            new BucketSet(plan.getRange(first, last), chooseBucketIndexBits(), directory)) {
      RecordDistributor distributor =
          new RecordDistributor(buckets, hashFunction, WRITE_BUFFER_BYTES, suppressed.readList());
      while (chunks.hasNext()) {
        SpillRecord.readChunk(chunks.next(), distributor);
      }
      distributor.finish();
      AtomicBoolean differsFromStoredFile = new AtomicBoolean();
      PartitionProducer.Uploader uploader =
          (key, file, sha256) -> {
            try (file) {
              // The patch of a file that differs would not produce the stored file.
              if (!differsFromStoredFile.get()
                  && !new BuildRepository(store).createFile(key, file, sha256)) {
                differsFromStoredFile.set(true);
              }
            }
          };
      DuplicateReport duplicates = new DuplicateReport();
      List<PartitionResult> partitions =
          new PartitionProducer(
                  plan, buckets, List.of(distributor.getSample()), directory, store, uploader)
              .producePartitions(
                  first,
                  last,
                  new ExternalSorter(hashFunction, SORT_MEMORY_BYTES, directory),
                  duplicates);
      return new Result(
          partitions, distributor.getTotals(), duplicates, differsFromStoredFile.get());
    }
  }

  private int chooseBucketIndexBits() {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(shardBytes / TARGET_BUCKET_BYTES);
    return Math.max(1, Math.min(bits, MAX_BUCKET_INDEX_BITS));
  }
}
