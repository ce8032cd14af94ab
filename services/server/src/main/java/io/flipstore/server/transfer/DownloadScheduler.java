package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.lookup.BootClock;
import io.flipstore.server.lookup.OpenPartition;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.transfer.DownloadOrder.PendingBuild;
import io.flipstore.service.ByteSize;
import io.flipstore.service.Errors;
import io.flipstore.service.RepeatedErrorLog;
import io.flipstore.storage.PartitionInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the most urgent missing files downloading, and pauses all others. Owned by the reconciler's
 * thread.
 */
final class DownloadScheduler {
  /** Bounds the request rate when every file fails at once. */
  private static final long FAILURE_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private static final Logger LOG = LoggerFactory.getLogger(DownloadScheduler.class);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final TransferContext context;
  private final LocalFiles files;
  private final FileSources sources;
  private final PartitionOpener opener;
  private final TransferPool pool;
  private Set<Transfer> selected = new HashSet<>();
  private long nextStartNanos = Long.MIN_VALUE;

  DownloadScheduler(
      TransferContext context,
      LocalFiles files,
      FileSources sources,
      PartitionOpener opener,
      TransferPool pool) {
    this.context = context;
    this.files = files;
    this.sources = sources;
    this.opener = opener;
    this.pool = pool;
  }

  /** Returns the builds that lack a required partition, or the manifest for their partitions. */
  List<PendingBuild> findPendingBuilds(ClusterView view, long nowNanos) {
    List<PendingBuild> pending = new ArrayList<>();
    for (BuildKey key : view.assignment().getBuilds()) {
      if (!view.isMember() || view.assignment().getRequiredPartitions(key).isEmpty()) {
        continue;
      }
      LocalBuild build = files.getOrCreateBuild(key);
      BitSet missing = findMissingPartitions(build, view.assignment());
      if (build.manifest == null) {
        pending.add(new PendingBuild(key, 0, Long.MAX_VALUE));
      } else if (!missing.isEmpty()) {
        long missingBytes =
            missing.stream()
                .mapToLong(partition -> build.getPartitionInfo(partition).sizeBytes())
                .sum();
        pending.add(
            new PendingBuild(
                key,
                Math.max(0, missingBytes - build.getPartialBytes()),
                findDeadlineMillis(view, key, nowNanos)));
      }
    }
    return pending;
  }

  /** Runs the first downloads of {@code builds}, and pauses those that no longer come first. */
  void scheduleDownloads(List<PendingBuild> builds, ServerAssignment assignment, long nowNanos) {
    Set<Transfer> previous = selected;
    selected = new HashSet<>();
    for (PendingBuild pending : builds) {
      LocalBuild build = files.getOrCreateBuild(pending.build());
      if (build.manifest == null) {
        selectManifest(build, nowNanos);
      } else {
        selectPartitions(build, findMissingPartitions(build, assignment), nowNanos);
      }
    }
    previous.removeAll(selected);
    previous.forEach(Transfer::requestPause);
  }

  private void selectManifest(LocalBuild build, long nowNanos) {
    if (build.manifestDownload == null) {
      build.manifestDownload = new ManifestDownload(build.key, sources, context.directory());
    }
    ManifestDownload download = build.manifestDownload;
    selectDownload(
        build,
        FileKey.MANIFEST,
        download,
        nowNanos,
        () -> {
          build.manifest = download.getResult();
          build.manifestDownload = null;
          build.clearProblem(FileKey.MANIFEST);
        });
  }

  /** Prefers running downloads to paused or failed ones, and those to new ones. */
  private void selectPartitions(LocalBuild build, BitSet missing, long nowNanos) {
    build.downloads.entrySet().stream()
        .filter(entry -> missing.get(entry.getKey()))
        .sorted(Comparator.comparing(entry -> !entry.getValue().isRunning()))
        .forEach(entry -> selectPartition(build, entry.getKey(), entry.getValue(), nowNanos));
    build.downloads.keySet().forEach(missing::clear);
    while (hasFreeThread() && !missing.isEmpty()) {
      int partition = choosePartition(missing);
      missing.clear(partition);
      PartitionInfo expected = build.getPartitionInfo(partition);
      long freeBytes = context.directory().getFreeBytes(files.getUsedBytes());
      if (freeBytes < expected.sizeBytes()) {
        files.recordProblem(
            build,
            partition,
            "Disk full: needs %s, %s is free"
                .formatted(ByteSize.format(expected.sizeBytes()), ByteSize.format(freeBytes)));
        errorLog.warn("The disk has no space for build " + build.key);
        return;
      }
      PartitionDownload download =
          new PartitionDownload(
              new FileKey(build.key, partition), expected, sources, context, opener);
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

  private void selectPartition(
      LocalBuild build, int partition, PartitionDownload download, long nowNanos) {
    selectDownload(
        build,
        partition,
        download,
        nowNanos,
        () -> {
          OpenPartition file = download.getResult();
          if (file != null) {
            build.downloads.remove(partition);
            build.putFile(
                partition,
                new LocalBuild.ReadyFile(file, download.getSizeBytes(), BootClock.readNanos()));
          }
        });
  }

  private void selectDownload(
      LocalBuild build, int partition, Transfer download, long nowNanos, Runnable resultHandler) {
    if (!hasFreeThread() || download.isAwaitingRetry(nowNanos)) {
      return;
    }
    selected.add(download);
    if (download.isRunning() || nowNanos < nextStartNanos) {
      return;
    }
    pool.startAttempt(
        download,
        failure -> {
          if (failure == null) {
            resultHandler.run();
          } else {
            recordFailure(build, partition, failure);
          }
        });
  }

  private void recordFailure(LocalBuild build, int partition, Exception failure) {
    context.statistics().downloadFailures.increment();
    files.recordProblem(build, partition, Errors.describe(failure));
    errorLog.warn("Cannot download a file of build " + build.key, failure);
    nextStartNanos = BootClock.readNanos() + FAILURE_DELAY_NANOS;
  }

  private boolean hasFreeThread() {
    return selected.size() < context.settings().downloadThreads();
  }

  private static BitSet findMissingPartitions(LocalBuild build, ServerAssignment assignment) {
    BitSet missing = assignment.getRequiredPartitions(build.key);
    missing.andNot(build.getReadyPartitions());
    return missing;
  }

  private static long findDeadlineMillis(ClusterView view, BuildKey build, long nowNanos) {
    long earliestMillis = Long.MAX_VALUE;
    for (ServerAssignment.AssignedVersion version : view.assignment().getVersions(build)) {
      Long remainingMillis =
          view.leases()
              .getDeadlineRemainingMillis(build.table(), version.routing().version(), nowNanos);
      if (remainingMillis != null) {
        earliestMillis = Math.min(earliestMillis, remainingMillis);
      }
    }
    return earliestMillis;
  }
}
