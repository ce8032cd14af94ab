package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.DuplicateReport;
import io.flipstore.format.FileHandle;
import io.flipstore.format.PartitionIndex;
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
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkFiles;
import org.apache.spark.api.java.function.Function2;
import org.apache.spark.sql.catalyst.InternalRow;

/**
 * Writes and uploads one partition file and its patch. Any number of attempts may run, at any time:
 * only the first upload is stored, and every other attempt checks that the stored file equals its
 * own. So the manifest describes the stored file, whichever attempt's result Spark accepts.
 */
record PartitionTask(BuildTarget target, int partitionCount, BaseFiles baseFiles)
    implements Function2<Integer, Iterator<InternalRow>, Iterator<PartitionTask.Result>> {

  record Result(
      PartitionInfo partition,
      RecordTotals totals,
      DuplicateReport duplicates,
      boolean differsFromStoredFile)
      implements Serializable {}

  @Override
  public Iterator<Result> call(Integer partition, Iterator<InternalRow> records)
      throws IOException {
    try (FileHandle file = FileHandle.createTemporary(Path.of(SparkFiles.getRootDirectory()));
        BlobStore store = target.connector().openStore()) {
      return List.of(producePartition(partition, records, file, store)).iterator();
    }
  }

  Result producePartition(
      int partition, Iterator<InternalRow> records, FileHandle file, BlobStore store)
      throws IOException {
    BuildId buildId = new BuildId(target.buildId());
    KeyHasher hasher = new KeyHasher(target.hashSeed());
    RecordTotals totals = new RecordTotals();
    RecordSample sample = new RecordSample();
    DuplicateReport duplicates = new DuplicateReport();
    Optional<BasePartition> base = baseFiles.openPartition(store, partition);
    PartitionInfo info;
    try (PartitionWriter writer =
        new PartitionWriter(
            file,
            new PartitionSpec(buildId, target.hashSeed(), partition, partitionCount),
            duplicates)) {
      base.map(BasePartition::getIndex).ifPresent(writer::inheritAlphabets);
      while (records.hasNext()) {
        InternalRow record = records.next();
        byte[] key = record.getBinary(HashShuffle.KEY_INDEX);
        byte[] value = record.getBinary(HashShuffle.VALUE_INDEX);
        long hash = hasher.hashKey(key);
        writer.add(hash, key, value);
        totals.addRecord(hash, key.length + value.length);
        sample.offer(key, value);
      }
      info = writer.finish();
    }
    if (duplicates.hasConflicts()) {
      return new Result(info, totals, duplicates, false);
    }
    PartitionIndex index;
    try (PartitionReader reader = PartitionReader.open(file, buildId, partition)) {
      sample.verify(reader);
      index = reader.getIndex();
    }
    String objectKey = BucketLayout.getPartitionKey(target.table(), buildId, partition);
    BuildRepository repository = new BuildRepository(store);
    boolean isStored = repository.createFile(objectKey, file, requireNonNull(info.sha256()));
    try (FileHandle patch = FileHandle.createTemporary(file.getDirectory())) {
      if (isStored && base.isPresent() && base.get().tryWritePatch(file, index, patch)) {
        isStored =
            repository.createFile(
                BucketLayout.getPatchKey(target.table(), buildId, partition),
                patch,
                Sha256.hashStream(patch.openStream(0)));
        info = info.withPatchBytes(patch.getSizeBytes());
      }
    }
    return new Result(info, totals, duplicates, !isStored);
  }
}
