package io.flipstore.server.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Errno;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.plan.TransferPlan;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.SourceException;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Volume;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the most urgent missing files downloading, pauses all others, and chooses the disk of each.
 * Owned by the reconciler's thread.
 */
final class DownloadScheduler {
  /** After this many failed attempts in a row, a build goes behind all others. */
  private static final int FAILING_BUILD_FAILURE_COUNT = 3;

  /** Bounds the request rate of a build whose files all fail at once. */
  private static final long FAILURE_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(DownloadScheduler.class));
  private final TransferContext context;
  private final ServingState state;
  private final LocalFiles files;
  private final FileSources sources;
  private final PartitionOpener opener;
  private final TransferPool pool;

  private Set<Transfer> selected = new HashSet<>();
  private List<Volume> targets = List.of();
  private List<Volume> healthyVolumes = List.of();
  private int maxSelectedCount;

  /** No download starts beyond this count. A pause would cost a running one its connection. */
  private int maxStartedCount;

  private boolean hasUrgentDownload;

  DownloadScheduler(
      TransferContext context,
      ServingState state,
      LocalFiles files,
      FileSources sources,
      PartitionOpener opener,
      TransferPool pool) {
    this.context = context;
    this.state = state;
    this.files = files;
    this.sources = sources;
    this.opener = opener;
    this.pool = pool;
  }

  /** Runs the first downloads of {@code plan}, and pauses those that no longer come first. */
  void scheduleDownloads(TransferPlan plan, List<Volume> volumes, long nowNanos) {
    targets = volumes;
    abandonBlockedDownloads();
    Set<Transfer> previous = selected;
    selected = new HashSet<>();
    hasUrgentDownload = false;
    int threadCount = context.settings().downloadThreads() * targets.size();
    List<LocalBuild> builds =
        plan.downloads().keySet().stream()
            .map(files::getOrCreateBuild)
            .filter(build -> !build.isBeingRemoved())
            .sorted(Comparator.comparing(DownloadScheduler::isFailing))
            .toList();
    for (LocalBuild build : builds) {
      // A failing build gets the threads that the others leave, or one more to detect its recovery.
      maxSelectedCount =
          isFailing(build) && threadCount > 0
              ? Math.max(threadCount, selected.size() + 1)
              : threadCount;
      maxStartedCount =
          isFailing(build)
              ? maxSelectedCount
              : context.pacer().computeThreadsPerDisk() * targets.size();
      if (build.manifest == null) {
        selectManifest(build, nowNanos);
      } else {
        int previousCount = selected.size();
        selectPartitions(
            build, (BitSet) requireNonNull(plan.downloads().get(build.key)).clone(), nowNanos);
        hasUrgentDownload |=
            selected.size() > previousCount && plan.urgentBuilds().contains(build.key);
      }
    }
    previous.removeAll(selected);
    previous.forEach(Transfer::requestPause);
  }

  /** An urgent build whose downloads all wait for a retry does not speed up the other builds. */
  boolean hasUrgentDownload() {
    return hasUrgentDownload;
  }

  private static boolean isFailing(LocalBuild build) {
    return build.consecutiveFailureCount >= FAILING_BUILD_FAILURE_COUNT;
  }

  /** When a disk stops being healthy, the downloads that may hang on it start again elsewhere. */
  private void abandonBlockedDownloads() {
    List<Volume> previous = healthyVolumes;
    healthyVolumes =
        context.volumes().getAll().stream()
            .filter(volume -> targets.contains(volume) || volume.isHealthy())
            .toList();
    if (!healthyVolumes.containsAll(previous)) {
      for (LocalBuild build : files.getBuilds().values()) {
        build.abandonDownloads((_, download) ->
            !healthyVolumes.contains(download.volume)
                || (download.isRunning() && download.hasPatch()));
      }
    }
  }

  private void selectManifest(LocalBuild build, long nowNanos) {
    if (build.manifestDownload == null) {
      Volume primary = context.volumes().getPrimary();
      build.volumes.add(primary);
      build.manifestDownload = new ManifestDownload(build.key, sources, primary, state::getView);
    }
    ManifestDownload download = build.manifestDownload;
    selectDownload(
        build,
        FileKey.MANIFEST,
        download,
        nowNanos,
        failure -> {
          if (failure != null) {
            return;
          }
          build.setManifest(download.getResult(), download.getStoredAtMillis());
          build.volumes.add(context.volumes().getPrimary());
          build.manifestDownload = null;
          build.consecutiveFailureCount = 0;
          build.clearProblem(FileKey.MANIFEST);
        });
  }

  /**
   * Selects running downloads, then paused ones, then new ones, and then the failed ones in the
   * order of their failures. So files that always fail delay no other file.
   */
  private void selectPartitions(LocalBuild build, BitSet missing, long nowNanos) {
    build.abandonDownloads((partition, _) -> !missing.get(partition));
    build.downloads.entrySet().stream()
        .filter(entry ->
            entry.getValue().isRunning() || entry.getValue().getFailureAgeNanos(nowNanos) < 0)
        .sorted(Comparator.comparing(entry -> !entry.getValue().isRunning()))
        .forEach(entry -> selectPartition(build, entry.getKey(), entry.getValue(), nowNanos));
    build.downloads.keySet().forEach(missing::clear);
    selectNewPartitions(build, missing, nowNanos);
    if (hasFreeThread()) {
      build.downloads.entrySet().stream()
          .filter(entry -> !selected.contains(entry.getValue()))
          .sorted(Comparator.comparingLong(entry -> -entry.getValue().getFailureAgeNanos(nowNanos)))
          .forEach(entry -> selectPartition(build, entry.getKey(), entry.getValue(), nowNanos));
    }
  }

  private void selectNewPartitions(LocalBuild build, BitSet missing, long nowNanos) {
    while (canStartDownload() && !missing.isEmpty()) {
      int partition = choosePartition(missing);
      missing.clear(partition);
      Volume volume = chooseVolume(build, partition);
      if (volume == null) {
        return;
      }
      FileKey file = new FileKey(build.key, partition);
      PartitionDownload download =
          new PartitionDownload(
              file,
              build.getPartitionInfo(partition),
              sources.locateFile(file),
              sources.findPatch(requireNonNull(build.manifest).layout, partition),
              volume,
              context.statistics(),
              opener);
      build.volumes.add(volume);
      build.downloads.put(partition, download);
      selectPartition(build, partition, download, nowNanos);
    }
  }

  // In a random order, servers that download at the same time have files to give to each other.
  private int choosePartition(BitSet missing) {
    return missing.nextSetBit(
        context.settings().preferPeers()
            ? ThreadLocalRandom.current().nextInt(missing.length())
            : 0);
  }

  /**
   * Spreads each build, and so its lookups, evenly over the disks with space. A slow disk keeps
   * only its own share of the threads. Records a problem and returns null if the file fits on no
   * disk.
   */
  private @Nullable Volume chooseVolume(LocalBuild build, int partition) {
    long sizeBytes = build.getPartitionBytes(partition);
    long usedBytes = files.getUsedBytes();
    ToLongFunction<Volume> freeBytes =
        volume ->
            context
                .volumes()
                .getWritableBytes(volume, usedBytes, files.getUnallocatedBytes(volume));
    Volume best =
        targets.stream()
            .filter(volume -> !build.isCommitPending(partition, volume))
            .filter(volume -> freeBytes.applyAsLong(volume) >= sizeBytes)
            .min(
                Comparator.comparing(this::isSaturated)
                    .thenComparingInt(build::countFiles)
                    .thenComparing(Comparator.comparingLong(freeBytes).reversed()))
            .orElse(null);
    if (best == null) {
      files.recordProblem(
          build,
          partition,
          "Disk full: needs %s, %s is free"
              .formatted(
                  ByteSize.format(sizeBytes),
                  ByteSize.format(targets.stream().mapToLong(freeBytes).max().orElse(0))));
      errorLog.warn("The disk has no space for build " + build.key);
      requestEvictions(build, usedBytes);
    }
    return best;
  }

  /** Marks the unreadable files of {@code build} that occupy the space of their replacements. */
  private void requestEvictions(LocalBuild build, long usedBytes) {
    for (UnreadableFile file : build.unreadableFiles.values()) {
      int partition = file.key.partition();
      if (file.key.isManifest()
          || partition >= requireNonNull(build.manifest).layout.getPartitionCount()
          || build.downloads.containsKey(partition)
          || !targets.contains(file.volume)) {
        continue;
      }
      long unallocatedBytes = files.getUnallocatedBytes(file.volume) - file.sizeBytes;
      if (context.volumes().getWritableBytes(file.volume, usedBytes, unallocatedBytes)
          >= build.getPartitionBytes(partition)) {
        file.requestEviction(
            new SourceCheck(sources.locateFile(file.key), build.getPartitionInfo(partition)));
      }
    }
  }

  private boolean isSaturated(Volume volume) {
    return selected.stream()
            .filter(transfer ->
                transfer instanceof PartitionDownload download && download.volume.equals(volume))
            .count()
        >= context.settings().downloadThreads();
  }

  private void selectPartition(
      LocalBuild build, int partition, PartitionDownload download, long nowNanos) {
    selectDownload(
        build,
        partition,
        download,
        nowNanos,
        failure -> handlePartitionResult(build, partition, download, failure));
  }

  private void handlePartitionResult(
      LocalBuild build, int partition, PartitionDownload download, @Nullable Throwable failure) {
    OpenPartition file = download.getResult();
    boolean isAbandoned = build.abandonedDownloads.remove(download);
    if (!isAbandoned && !download.equals(build.downloads.get(partition))) {
      // Its disk was taken out of service meanwhile.
      if (file != null) {
        file.close();
      }
      return;
    }
    Path committedPath = download.findCommittedPath();
    if (file == null && committedPath != null) {
      files.addUnreadableFile(
          build,
          download.volume,
          partition,
          committedPath,
          download.getSizeBytes(),
          OpenPartition.Range.EMPTY);
    }
    if (file != null) {
      build.downloads.remove(partition, download);
      build.consecutiveFailureCount = 0;
      files.addFile(build, file, System.currentTimeMillis());
    } else if (isAbandoned) {
      build.deletions.add(download.createDeletion());
    } else if (failure != null && !(failure instanceof SourceException)) {
      download.volume.recordWriteFailure(failure);
      if (Errno.ENOSPC.isCauseOf(failure)) {
        // Another disk may have space.
        build.abandonDownloads((_, other) -> other.equals(download));
      }
    }
  }

  private void selectDownload(
      LocalBuild build,
      int partition,
      Transfer download,
      long nowNanos,
      TransferPool.Listener listener) {
    if (!(download.isRunning() ? hasFreeThread() : canStartDownload())
        || download.isAwaitingRetry(nowNanos)) {
      return;
    }
    selected.add(download);
    if (download.isRunning() || nowNanos < build.nextDownloadStartNanos) {
      return;
    }
    pool.startAttempt(
        download,
        failure -> {
          if (failure != null) {
            recordFailure(build, partition, failure);
          }
          listener.handleResult(failure);
        });
  }

  private void recordFailure(LocalBuild build, int partition, Throwable failure) {
    context.statistics().downloadFailures.increment();
    files.recordProblem(build, partition, Errors.describe(failure));
    errorLog.warn("Cannot download a file of table " + build.key.table(), failure);
    build.consecutiveFailureCount++;
    build.nextDownloadStartNanos = BootClock.readNanos() + FAILURE_DELAY_NANOS;
  }

  private boolean canStartDownload() {
    return selected.size() < maxStartedCount;
  }

  private boolean hasFreeThread() {
    return selected.size() < maxSelectedCount;
  }
}
