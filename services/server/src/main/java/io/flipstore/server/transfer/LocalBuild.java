package io.flipstore.server.transfer;

import io.flipstore.server.lookup.OpenPartition;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.storage.Manifest;
import io.flipstore.storage.PartitionInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of one build and the work in progress on them. Owned by the reconciler's thread. */
final class LocalBuild {
  /** A verified, open partition file. */
  record ReadyFile(OpenPartition partition, long sizeBytes, long verifiedAtNanos) {}

  final BuildKey key;

  /** The downloads that have started and are incomplete, by partition. */
  final Map<Integer, PartitionDownload> downloads = new LinkedHashMap<>();

  final List<FileDeletion> deletions = new ArrayList<>();
  @Nullable Manifest manifest;
  @Nullable ManifestDownload manifestDownload;

  /** Ordered by the time of verification, oldest first. */
  private final SequencedMap<Integer, ReadyFile> readyFiles = new LinkedHashMap<>();

  private final SequencedMap<Integer, String> problemsByPartition = new LinkedHashMap<>();

  // Derived from readyFiles, so that a pass over unchanged builds does no work per file.
  private final BitSet readyPartitions = new BitSet();
  private long readyBytes;
  private @Nullable Map<Integer, OpenPartition> openPartitions;

  LocalBuild(BuildKey key) {
    this.key = key;
  }

  /** Returns the manifest's entry for {@code partition}. The manifest must be present. */
  PartitionInfo getPartitionInfo(int partition) {
    return Objects.requireNonNull(manifest).partitions().get(partition);
  }

  BitSet getReadyPartitions() {
    return (BitSet) readyPartitions.clone();
  }

  /** Returns whether {@code file} is the open file of {@code partition}, not an earlier one. */
  boolean holdsFile(int partition, OpenPartition file) {
    ReadyFile ready = readyFiles.get(partition);
    return ready != null && ready.partition().equals(file);
  }

  Map.@Nullable Entry<Integer, ReadyFile> findLeastRecentlyVerified() {
    return readyFiles.firstEntry();
  }

  /** Adds a file, or replaces its entry after a scrub. */
  void putFile(int partition, ReadyFile file) {
    if (readyFiles.putLast(partition, file) == null) {
      readyPartitions.set(partition);
      readyBytes += file.sizeBytes();
      openPartitions = null;
    }
    clearProblem(partition);
  }

  ReadyFile removeFile(int partition) {
    ReadyFile file = Objects.requireNonNull(readyFiles.remove(partition));
    readyPartitions.clear(partition);
    readyBytes -= file.sizeBytes();
    openPartitions = null;
    return file;
  }

  /** Records a problem, and returns whether the build had none before. */
  boolean putProblem(int partition, String problem) {
    boolean isFirst = problemsByPartition.isEmpty();
    problemsByPartition.putLast(
        partition, new FileKey(key, partition).getFileName() + ": " + problem);
    return isFirst;
  }

  void clearProblem(int partition) {
    problemsByPartition.remove(partition);
  }

  /** Forgets the problems of files that are no longer {@code required}. */
  void retainProblems(BitSet required) {
    problemsByPartition
        .keySet()
        .removeIf(partition ->
            partition == FileKey.MANIFEST ? required.isEmpty() : !required.get(partition));
  }

  boolean isEmpty() {
    return readyFiles.isEmpty()
        && downloads.isEmpty()
        && deletions.isEmpty()
        && (manifestDownload == null || !manifestDownload.isRunning());
  }

  long getUsedBytes() {
    long usedBytes = readyBytes + getDeletionBytes();
    for (PartitionDownload download : downloads.values()) {
      usedBytes += download.getSizeBytes();
    }
    return usedBytes;
  }

  long getDeletionBytes() {
    long deletionBytes = 0;
    for (FileDeletion deletion : deletions) {
      deletionBytes += deletion.getRemainingBytes();
    }
    return deletionBytes;
  }

  long getPartialBytes() {
    long partialBytes = 0;
    for (PartitionDownload download : downloads.values()) {
      partialBytes += download.getWrittenBytes();
    }
    return partialBytes;
  }

  Inventory.BuildFiles createSnapshot() {
    if (openPartitions == null) {
      Map<Integer, OpenPartition> sorted = new TreeMap<>();
      readyFiles.forEach((partition, file) -> sorted.put(partition, file.partition()));
      openPartitions = Collections.unmodifiableMap(sorted);
    }
    Map.Entry<Integer, String> latestProblem = problemsByPartition.lastEntry();
    return new Inventory.BuildFiles(
        openPartitions, getPartialBytes(), latestProblem == null ? null : latestProblem.getValue());
  }
}
