package io.flipstore.server.transfer;

import io.flipstore.format.PartitionInfo;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.plan.BuildProgress;
import io.flipstore.server.storage.BuildIdentity;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.storage.PartitionMap;
import io.flipstore.server.storage.Volume;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The files of one build and the work in progress on them. Owned by the reconciler's thread. */
final class LocalBuild implements BuildProgress {
  /**
   * The verification time of a file that may be of another build with this id. It is not served.
   */
  static final long NEVER_VERIFIED = 0;

  /** A complete, open partition file. The time is since the epoch, so it outlasts a restart. */
  record HeldFile(OpenPartition file, long verifiedAtMillis) {
    boolean isVerified() {
      return verifiedAtMillis != NEVER_VERIFIED;
    }

    int getPartition() {
      return file.getIndex().getSpec().partition();
    }
  }

  final BuildKey key;

  /** The downloads that have started and are incomplete, by partition. */
  final Map<Integer, PartitionDownload> downloads = new LinkedHashMap<>();

  /** The cancelled downloads whose last attempt has not ended, as on a hung disk. */
  final Set<PartitionDownload> abandonedDownloads = new HashSet<>();

  final Set<FileDeletion> deletions = new LinkedHashSet<>();
  final Map<Path, UnreadableFile> unreadableFiles = new LinkedHashMap<>();

  /** The further files of held partitions. Each stays until the held one has passed a scrub. */
  final List<HeldFile> duplicates = new ArrayList<>();

  /** The volumes that may have a directory of this build, failed ones included. */
  final Set<Volume> volumes = new HashSet<>();

  final Map<Volume, Future<?>> directoryRemovals = new HashMap<>();
  @Nullable CompactManifest manifest;
  @Nullable ManifestDownload manifestDownload;

  /** The number of download attempts that have failed since a file was last completed. */
  int consecutiveFailureCount;

  long nextDownloadStartNanos = Long.MIN_VALUE;

  private final Map<Integer, HeldFile> heldFiles = new HashMap<>();
  private final NavigableSet<HeldFile> scrubOrder =
      new TreeSet<>(
          Comparator.comparingLong(HeldFile::verifiedAtMillis)
              .thenComparingInt(HeldFile::getPartition));
  private final SequencedMap<Integer, String> problemsByPartition = new LinkedHashMap<>();

  // Derived from heldFiles, so that a pass does no work per file.
  private final BitSet heldPartitions = new BitSet();
  private final BitSet verifiedPartitions = new BitSet();
  private final int[] fileCountsByDisk = new int[Disk.MAX_COUNT];
  private final long[] heldBytesByDisk = new long[Disk.MAX_COUNT];
  private @Nullable OpenPartition[] filesByPartition = new OpenPartition[0];
  private long heldBytes;
  private long manifestStoredAtMillis;
  private @Nullable PartitionMap servedFiles;

  LocalBuild(BuildKey key) {
    this.key = key;
  }

  @Override
  public @Nullable BuildIdentity findIdentity() {
    return manifest == null ? null : BuildIdentity.fromManifest(manifest.layout);
  }

  @Override
  public BitSet getHeldPartitions() {
    return (BitSet) heldPartitions.clone();
  }

  @Override
  public long getPartitionBytes(int partition) {
    return getPartitionInfo(partition).sizeBytes();
  }

  @Override
  public long getPartialBytes() {
    return sumBytes(downloads.values(), PartitionDownload::getWrittenBytes);
  }

  void setManifest(CompactManifest stored, long storedAtMillis) {
    manifest = stored;
    manifestStoredAtMillis = storedAtMillis;
  }

  /**
   * Returns whether a file that was last verified at {@code verifiedAtMillis} was compared with the
   * present manifest. An older file is from before a loss of the manifest, or from a disk that was
   * absent while the build was deleted.
   */
  boolean isCoveredByManifest(long verifiedAtMillis) {
    return manifest != null && verifiedAtMillis >= manifestStoredAtMillis;
  }

  long getManifestStoredAtMillis() {
    return manifestStoredAtMillis;
  }

  long getUsedBytes() {
    return heldBytes + getTemporaryBytes(_ -> true) + getDuplicateBytes(_ -> true);
  }

  long getHeldBytes(Volume volume) {
    return heldBytesByDisk[volume.getDisk().getIndex()]
        + getDuplicateBytes(volume.getDisk()::equals);
  }

  private long getDuplicateBytes(Predicate<Disk> isIncluded) {
    return sumBytes(
        duplicates,
        held -> isIncluded.test(held.file().getDisk()) ? held.file().getIndex().getFileBytes() : 0);
  }

  /** Returns the size of the files that are being downloaded or deleted on the matching volumes. */
  long getTemporaryBytes(Predicate<Volume> isIncluded) {
    ToLongFunction<PartitionDownload> downloadBytes =
        download -> isIncluded.test(download.volume) ? download.getSizeBytes() : 0;
    return sumBytes(downloads.values(), downloadBytes)
        + sumBytes(abandonedDownloads, downloadBytes)
        + sumBytes(
            deletions,
            deletion -> isIncluded.test(deletion.volume) ? deletion.getRemainingBytes() : 0);
  }

  long getUnallocatedBytes(Volume volume) {
    return sumBytes(
        downloads.values(),
        download -> download.volume.equals(volume) ? download.getUnallocatedBytes() : 0);
  }

  long getDeletionBytes() {
    return sumBytes(deletions, FileDeletion::getRemainingBytes);
  }

  /** Returns the manifest's entry for {@code partition}. The manifest must be present. */
  PartitionInfo getPartitionInfo(int partition) {
    return Objects.requireNonNull(manifest).layout.partitions().get(partition);
  }

  /** Returns whether {@code file} is the open file of its partition, not an earlier one. */
  boolean holdsFile(OpenPartition file) {
    HeldFile held = heldFiles.get(file.getIndex().getSpec().partition());
    return held != null && held.file().equals(file);
  }

  @Nullable HeldFile findFile(int partition) {
    return heldFiles.get(partition);
  }

  boolean holdsPartition(int partition) {
    return heldPartitions.get(partition);
  }

  List<OpenPartition> listFiles() {
    return heldFiles.values().stream().map(HeldFile::file).toList();
  }

  /** Returns the number of complete and incomplete files on {@code volume}. */
  int countFiles(Volume volume) {
    return fileCountsByDisk[volume.getDisk().getIndex()]
        + (int)
            downloads.values().stream().filter(download -> download.volume.equals(volume)).count();
  }

  @Nullable HeldFile findLeastRecentlyVerified(Set<OpenPartition> excluded) {
    return scrubOrder.stream()
        .filter(held -> !excluded.contains(held.file()))
        .findFirst()
        .orElse(null);
  }

  /** Returns a held file whose scrub decides whether it or a duplicate is deleted. */
  @Nullable HeldFile findDuplicatedFile(Set<OpenPartition> excluded) {
    return duplicates.stream()
        .map(duplicate -> heldFiles.get(duplicate.getPartition()))
        .filter(held -> held != null && !excluded.contains(held.file()))
        .findFirst()
        .orElse(null);
  }

  /** Puts a duplicate into service for each partition that has lost its file. */
  void promoteDuplicates() {
    duplicates.removeIf(duplicate -> {
      boolean isMissing = !holdsPartition(duplicate.getPartition());
      if (isMissing) {
        putFile(duplicate.file(), duplicate.verifiedAtMillis());
      }
      return isMissing;
    });
  }

  /** Adds the file of a partition that has none. */
  void putFile(OpenPartition file, long verifiedAtMillis) {
    HeldFile held = new HeldFile(file, verifiedAtMillis);
    int partition = held.getPartition();
    if (partition >= filesByPartition.length) {
      filesByPartition =
          Arrays.copyOf(filesByPartition, file.getIndex().getSpec().partitionCount());
    }
    heldFiles.put(partition, held);
    scrubOrder.add(held);
    updateDerivedState(held, true);
    clearProblem(partition);
  }

  void removeFile(OpenPartition file) {
    HeldFile held = Objects.requireNonNull(heldFiles.remove(file.getIndex().getSpec().partition()));
    scrubOrder.remove(held);
    updateDerivedState(held, false);
  }

  /** Cancels the matching downloads, and deletes their partial files once they have stopped. */
  void abandonDownloads(BiPredicate<Integer, PartitionDownload> isAbandoned) {
    downloads
        .entrySet()
        .removeIf(entry -> {
          PartitionDownload download = entry.getValue();
          if (!isAbandoned.test(entry.getKey(), download)) {
            return false;
          }
          download.cancel();
          return download.isRunning()
              ? abandonedDownloads.add(download)
              : deletions.add(download.createDeletion());
        });
  }

  /** Returns whether an abandoned download may yet create the file of {@code partition}. */
  boolean isCommitPending(int partition, Volume volume) {
    return abandonedDownloads.stream()
        .anyMatch(download -> download.volume.equals(volume) && download.isCommitting(partition));
  }

  /** Returns whether a running attempt may create the file of {@code partition}. */
  boolean isDownloading(int partition, Volume volume) {
    if (partition == FileKey.MANIFEST) {
      return manifestDownload != null && manifestDownload.isRunning();
    }
    PartitionDownload download = downloads.get(partition);
    return (download != null && download.isRunning() && download.volume.equals(volume))
        || isCommitPending(partition, volume);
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

  /** Forgets the problems of files that are held or no longer {@code required}. */
  void retainProblems(BitSet required) {
    problemsByPartition
        .keySet()
        .removeIf(partition ->
            partition == FileKey.MANIFEST
                ? required.isEmpty()
                : !required.get(partition) || holdsPartition(partition));
  }

  boolean isEmpty() {
    return heldFiles.isEmpty()
        && duplicates.isEmpty()
        && downloads.isEmpty()
        && abandonedDownloads.isEmpty()
        && deletions.isEmpty()
        && unreadableFiles.isEmpty()
        && (manifestDownload == null || !manifestDownload.isRunning());
  }

  /** A removal that hangs on one disk does not keep the build from the others. */
  boolean isBeingRemoved() {
    return directoryRemovals.keySet().stream().anyMatch(Volume::isHealthy);
  }

  /** {@code diskProblem} is reported if no file has a problem. */
  Inventory.BuildFiles createSnapshot(@Nullable String diskProblem) {
    if (servedFiles == null) {
      servedFiles = new PartitionMap(filesByPartition, verifiedPartitions);
    }
    Map.Entry<Integer, String> latestProblem = problemsByPartition.lastEntry();
    return new Inventory.BuildFiles(
        findIdentity(),
        servedFiles,
        getPartialBytes(),
        latestProblem == null ? diskProblem : latestProblem.getValue());
  }

  private void updateDerivedState(HeldFile held, boolean isHeld) {
    int partition = held.getPartition();
    int sign = isHeld ? 1 : -1;
    filesByPartition[partition] = isHeld ? held.file() : null;
    heldPartitions.set(partition, isHeld);
    verifiedPartitions.set(partition, isHeld && held.isVerified());
    fileCountsByDisk[held.file().getDisk().getIndex()] += sign;
    heldBytesByDisk[held.file().getDisk().getIndex()] +=
        sign * held.file().getIndex().getFileBytes();
    heldBytes += sign * held.file().getIndex().getFileBytes();
    servedFiles = null;
  }

  private static <T> long sumBytes(Collection<T> transfers, ToLongFunction<T> bytes) {
    return transfers.isEmpty() ? 0 : transfers.stream().mapToLong(bytes).sum();
  }
}
