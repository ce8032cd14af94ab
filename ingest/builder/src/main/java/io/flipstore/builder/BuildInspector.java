package io.flipstore.builder;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PartitionReader;
import io.flipstore.format.PartitionScanner;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import io.flipstore.format.PositionalReader;
import io.flipstore.format.UnsupportedFormatException;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Examines the partition files of a finished build in the blob store. */
public final class BuildInspector {
  private static final int THREAD_COUNT = 16;

  private final BlobStore store;
  private final Manifest manifest;

  /**
   * The sizes of one partition.
   *
   * @param patchBytes 0 if the partition has no patch
   * @param indexMemoryBytes the heap that a server needs to serve it
   * @param keyAlphabetSize the number of symbols that keys are packed with; 0 if they are raw
   * @param dictionaryBytes the size of the dictionary that compresses the values; 0 in format 1
   */
  public record PartitionStatistics(
      int partition,
      long recordCount,
      long sizeBytes,
      long patchBytes,
      long outOfLineBytes,
      long indexMemoryBytes,
      int keyAlphabetSize,
      int valueAlphabetSize,
      int dictionaryBytes) {}

  @FunctionalInterface
  private interface PartitionTask<T> {
    T processPartition(int partition) throws IOException;
  }

  public BuildInspector(BlobStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  /** Returns a message if the build id was submitted for publishing with another manifest. */
  public Optional<String> verifyManifest() throws IOException {
    return new BuildRepository(store).matchesBinding(manifest)
        ? Optional.empty()
        : Optional.of(
            BucketLayout.getManifestKey(manifest.table(), manifest.buildId())
                + " is not the manifest that was published under this build id, or the id's record in build-ids/ is corrupt; build the table again");
  }

  /**
   * Reads every file in full, and returns one message for each partition whose file or patch is
   * missing or damaged.
   */
  public List<String> verifyPartitions(BuildProgress progress) throws IOException {
    // A purge deletes the patches against the builds that it deletes.
    BuildId baseBuildId = manifest.baseBuildId();
    boolean hasBase =
        baseBuildId != null
            && store.head(BucketLayout.getManifestKey(manifest.table(), baseBuildId)).isPresent();
    return mapPartitions(partition -> verifyPartition(partition, hasBase), progress).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Reads only the index of every file. */
  public List<PartitionStatistics> readStatistics() throws IOException {
    return mapPartitions(this::readPartitionStatistics, BuildProgress.NONE);
  }

  /**
   * Returns the value of each key, empty if it is absent or suppressed. Reads only the indexes and
   * blocks that they need.
   */
  public List<Optional<byte[]>> readValues(List<byte[]> keys) throws IOException {
    SuppressionList suppressed = new SuppressionStore(store, manifest.table()).readCurrentList();
    KeyHasher hasher = new KeyHasher(manifest.hashSeed());
    Map<Integer, List<Integer>> indexesByPartition =
        IntStream.range(0, keys.size())
            .filter(index -> !suppressed.containsKey(keys.get(index)))
            .boxed()
            .collect(
                Collectors.groupingBy(index ->
                    KeyHasher.getPartition(
                        hasher.hashKey(keys.get(index)), manifest.getPartitionCount())));
    List<Optional<byte[]>> values =
        new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
    for (Map.Entry<Integer, List<Integer>> partition : indexesByPartition.entrySet()) {
      try (PartitionReader reader = openPartition(partition.getKey())) {
        for (int index : partition.getValue()) {
          values.set(index, Optional.ofNullable(reader.get(keys.get(index))));
        }
      }
    }
    return values;
  }

  private Optional<String> verifyPartition(int partition, boolean hasBase) throws IOException {
    try (PartitionReader reader = openPartition(partition)) {
      reader.verifyFile(manifest);
      if (hasBase) {
        verifyPatch(partition);
      }
      return Optional.empty();
    } catch (CorruptFileException | UnsupportedFormatException | BlobNotFoundException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private PartitionStatistics readPartitionStatistics(int partition) throws IOException {
    try (PartitionReader reader = openPartition(partition)) {
      PartitionIndex index = reader.getIndex();
      return new PartitionStatistics(
          partition,
          index.getRecordCount(),
          index.getFileBytes(),
          manifest.partitions().get(partition).patchBytes(),
          index.getOutOfLineBytes(),
          index.getMemoryBytes(),
          index.getKeyAlphabetSize(),
          index.getValueAlphabetSize(),
          index.getDictionary().getSerializedBytes());
    }
  }

  PartitionScanner openScanner(int partition) throws IOException {
    String key = BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
    try (PartitionReader reader = openPartition(partition)) {
      return new PartitionScanner(
          new BlobReader(store, key)::openRange,
          reader.getIndex(),
          manifest.partitions().get(partition));
    }
  }

  PartitionReader openPartition(int partition) throws IOException {
    String key = BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
    long actualBytes =
        store.head(key).orElseThrow(() -> new BlobNotFoundException(key)).sizeBytes();
    long expectedBytes = manifest.partitions().get(partition).sizeBytes();
    if (actualBytes != expectedBytes) {
      throw new CorruptFileException(key, "size", expectedBytes, actualBytes);
    }
    PositionalReader file = new BlobReader(store, key);
    return new PartitionReader(
        file, PartitionIndex.load(file, actualBytes, key, manifest.buildId(), partition));
  }

  private void verifyPatch(int partition) throws IOException {
    Optional<PatchSpec> spec = PatchSpec.findInManifest(manifest, partition);
    if (spec.isPresent()) {
      String key = BucketLayout.getPatchKey(manifest.table(), manifest.buildId(), partition);
      try (InputStream patch = new BlobReader(store, key).openStream()) {
        PatchReader.verifyPatch(patch, key, spec.get());
      }
    }
  }

  private <T> List<T> mapPartitions(PartitionTask<T> task, BuildProgress progress)
      throws IOException {
    Map<Integer, T> results = new ConcurrentSkipListMap<>();
    Workers.processIndexes(
        manifest.getPartitionCount(),
        THREAD_COUNT,
        () -> partition -> results.put(partition, task.processPartition(partition)),
        fraction -> progress.reportProgress(BuildProgress.Phase.VERIFYING, fraction));
    return List.copyOf(results.values());
  }
}
