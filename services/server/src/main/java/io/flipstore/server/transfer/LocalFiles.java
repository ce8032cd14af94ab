package io.flipstore.server.transfer;

import io.flipstore.format.CorruptFileException;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.plan.TransferPlan;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;
import io.flipstore.server.transfer.VolumeScan.FoundFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All builds on the server's disks: puts files into and out of service. Owned by the reconciler's
 * thread.
 *
 * <p>A build's files are served only if their manifest has the creation time, seed and partition
 * count that the routing gives, so the files of a dropped build are replaced even if a new build
 * has the same id. A partition file that is older than its manifest, as after a copy that did not
 * keep modification times, is verified in full before it is served.
 */
final class LocalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFiles.class);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Map<BuildKey, LocalBuild> builds = new LinkedHashMap<>();
  private final Set<Volume> loadedVolumes = new HashSet<>();
  private final List<OpenPartition> filesToClose = new ArrayList<>();
  private final Volumes volumes;
  private final TransferStatistics statistics;
  private final ServingState state;
  private final PartitionOpener opener;
  private boolean isReportUrgent;

  LocalFiles(TransferContext context, ServingState state, PartitionOpener opener) {
    this.state = state;
    this.opener = opener;
    volumes = context.volumes();
    statistics = context.statistics();
  }

  Map<BuildKey, LocalBuild> getBuilds() {
    return builds;
  }

  LocalBuild getOrCreateBuild(BuildKey key) {
    return builds.computeIfAbsent(key, LocalBuild::new);
  }

  long getUsedBytes() {
    return builds.values().stream().mapToLong(LocalBuild::getUsedBytes).sum();
  }

  long getUnallocatedBytes(Volume volume) {
    return builds.values().stream().mapToLong(build -> build.getUnallocatedBytes(volume)).sum();
  }

  /** Takes over the result of a {@link VolumeScan}. */
  void addVolume(Volume volume, Map<BuildKey, Queue<FoundFile>> foundBuilds) {
    loadedVolumes.add(volume);
    foundBuilds.forEach((key, foundFiles) -> {
      LocalBuild build = getOrCreateBuild(key);
      build.volumes.add(volume);
      // The manifest decides which of the other files count as verified.
      foundFiles.stream()
          .sorted(Comparator.comparing(found -> found.manifest() == null))
          .forEach(found -> addFoundFile(build, volume, found));
    });
    requestReport();
  }

  /** Takes the files of a failed volume out of service, and forgets the work on it. */
  void removeVolume(Volume volume) {
    if (!loadedVolumes.remove(volume)) {
      return;
    }
    for (LocalBuild build : builds.values()) {
      for (OpenPartition file : build.listFiles()) {
        if (volumes.getVolume(file).equals(volume)) {
          build.removeFile(file);
          filesToClose.add(file);
        }
      }
      build.duplicates.removeIf(
          held -> volumes.getVolume(held.file()).equals(volume) && filesToClose.add(held.file()));
      build.abandonDownloads((_, download) -> download.volume.equals(volume));
      build.abandonedDownloads.removeIf(download -> download.volume.equals(volume));
      build.deletions.removeIf(deletion -> deletion.volume.equals(volume));
      build.unreadableFiles.values().removeIf(file -> file.volume.equals(volume));
      build.directoryRemovals.keySet().remove(volume);
    }
    requestReport();
  }

  /**
   * Adds {@code file}. Of two distinct files of one partition, the later verified is served, and
   * the other is a duplicate.
   */
  void addFile(LocalBuild build, OpenPartition file, long verifiedAtMillis) {
    build.unreadableFiles.remove(file.getPath());
    LocalBuild.HeldFile held = build.findFile(file.getIndex().getSpec().partition());
    if (held == null) {
      build.putFile(file, verifiedAtMillis);
      return;
    }
    boolean isSameFile = isSameFile(file, held.file());
    LocalBuild.HeldFile redundant = new LocalBuild.HeldFile(file, verifiedAtMillis);
    // The earlier file may be a corrupt one that a read-only disk could not delete.
    if (verifiedAtMillis != LocalBuild.NEVER_VERIFIED
        && (isSameFile
            || !held.isVerified()
            || getTrustedMillis(file, verifiedAtMillis)
                > getTrustedMillis(held.file(), held.verifiedAtMillis()))) {
      redundant = held;
      build.removeFile(held.file());
      build.putFile(file, verifiedAtMillis);
    }
    if (isSameFile) {
      filesToClose.add(redundant.file());
    } else {
      build.duplicates.add(redundant);
    }
  }

  /** Deletes the duplicates of {@code file}, which has just passed a scrub. */
  void discardDuplicates(LocalBuild build, OpenPartition file) {
    build.duplicates.removeIf(duplicate -> {
      if (duplicate.getPartition() != file.getIndex().getSpec().partition()) {
        return false;
      }
      if (isSameFile(duplicate.file(), file)) {
        filesToClose.add(duplicate.file());
      } else {
        scheduleDeletion(build, duplicate.file());
      }
      return true;
    });
  }

  private boolean isSameFile(OpenPartition file, OpenPartition other) {
    return file.hasSameInode(other) || mayNameFile(volumes.getVolume(file), file.getPath(), other);
  }

  /** The time of a file that was copied to its disk shows no verification there. */
  private long getTrustedMillis(OpenPartition file, long verifiedAtMillis) {
    return volumes.getVolume(file).isBeforeInitialization(verifiedAtMillis)
        ? LocalBuild.NEVER_VERIFIED
        : verifiedAtMillis;
  }

  /** Keeps a file that could not be read or opened, for the {@link RereadScheduler}. */
  void addUnreadableFile(
      LocalBuild build,
      Volume volume,
      int partition,
      Path path,
      long sizeBytes,
      OpenPartition.Range failedRange) {
    build.unreadableFiles.put(
        path,
        new UnreadableFile(
            volume, new FileKey(build.key, partition), path, sizeBytes, failedRange, opener));
  }

  /** Deletes the unreadable files whose partitions have another verified file. */
  void discardReplacedFiles(LocalBuild build) {
    build
        .unreadableFiles
        .values()
        .removeIf(file -> {
          if (file.key.isManifest()) {
            return build.manifest != null;
          }
          LocalBuild.HeldFile held = build.findFile(file.key.partition());
          if (held == null || !held.isVerified()) {
            return false;
          }
          if (!mayNameFile(file.volume, file.path, held.file())) {
            scheduleDeletion(build, file);
          }
          return true;
        });
  }

  void recordProblem(LocalBuild build, int partition, String problem) {
    isReportUrgent |= build.putProblem(partition, problem);
  }

  /** Notes that the leader should see the next inventory without delay. */
  void requestReport() {
    isReportUrgent = true;
  }

  /** Returns whether the next {@link #publishInventory} must not be delayed. */
  boolean hasUrgentChange() {
    return isReportUrgent || !filesToClose.isEmpty();
  }

  /**
   * Takes a damaged file out of service, unless it has been removed or replaced already. It is
   * deleted only if {@code failure} proves that its content is wrong.
   */
  void discardDamagedFile(OpenPartition file, Throwable failure) {
    for (LocalBuild build : builds.values()) {
      if (build.holdsFile(file)) {
        build.removeFile(file);
        int partition = file.getIndex().getSpec().partition();
        if (failure instanceof CorruptFileException) {
          scheduleDeletion(build, file);
        } else {
          filesToClose.add(file);
          addUnreadableFile(
              build,
              volumes.getVolume(file),
              partition,
              file.getPath(),
              file.getIndex().getFileBytes(),
              file.getFailedRange());
        }
        recordDamage(build, partition, failure);
      }
    }
  }

  /** Schedules the deletion of everything that {@code assignment} does not ask for. */
  void discardUnassignedFiles(TransferPlan plan, ServerAssignment assignment) {
    plan.unassignedPartitions()
        .forEach((key, unassigned) -> {
          LocalBuild build = getOrCreateBuild(key);
          if (!unassigned.isEmpty()) {
            LOG.info(
                "Deleting {} unassigned partitions of build {}", unassigned.cardinality(), key);
            for (OpenPartition file : build.listFiles()) {
              if (unassigned.get(file.getIndex().getSpec().partition())) {
                build.removeFile(file);
                scheduleDeletion(build, file);
              }
            }
          }
          BitSet kept = assignment.getKeptPartitions(key, build.findIdentity());
          build
              .unreadableFiles
              .values()
              .removeIf(file -> {
                boolean isUnassigned =
                    file.key.isManifest() ? kept.isEmpty() : !kept.get(file.key.partition());
                if (isUnassigned) {
                  scheduleDeletion(build, file);
                }
                return isUnassigned;
              });
          BitSet required = assignment.getRequiredPartitions(key, build.findIdentity());
          build.abandonDownloads(
              (partition, _) -> !required.get(partition) || build.holdsPartition(partition));
          build.retainProblems(required);
          finishDirectoryRemovals(build);
          // The files of a retained build may be on a disk that is out of service.
          if (kept.isEmpty() && build.isEmpty()) {
            removeBuild(build);
          }
        });
  }

  /**
   * Makes the changes visible to lookups and heartbeats, and returns whether a report is urgent.
   */
  boolean publishInventory() {
    Map<BuildKey, Inventory.BuildFiles> snapshots = new LinkedHashMap<>();
    builds.forEach(
        (key, build) -> snapshots.put(key, build.createSnapshot(findDiskProblem(build))));
    List<Volume> targets = volumes.findTargets();
    Map<Volume, Long> usedBytesByVolume = new HashMap<>();
    for (Volume volume : loadedVolumes) {
      boolean isTarget = targets.contains(volume);
      usedBytesByVolume.put(
          volume,
          builds.values().stream()
              .mapToLong(build ->
                  build.getHeldBytes(volume)
                      + (isTarget ? build.getTemporaryBytes(volume::equals) : 0))
              .sum());
    }
    boolean hasUnscannedDisk =
        !loadedVolumes.containsAll(volumes.getAll())
            || !volumes.findUnlistedDisks().isEmpty()
            || loadedVolumes.stream()
                .anyMatch(volume -> volume.getDirectory().mayHaveUnlistedBuilds());
    Inventory inventory =
        new Inventory(snapshots, getUsedBytes(), usedBytesByVolume, hasUnscannedDisk);
    if (!inventory.equals(state.getInventory())) {
      state.setInventory(inventory);
    }
    closeRemovedFiles();
    boolean wasReportUrgent = isReportUrgent;
    isReportUrgent = false;
    return wasReportUrgent;
  }

  void closeAllFiles() {
    builds.values().forEach(build -> filesToClose.addAll(build.listFiles()));
    builds
        .values()
        .forEach(build -> build.duplicates.forEach(held -> filesToClose.add(held.file())));
    builds.clear();
    closeRemovedFiles();
  }

  private @Nullable String findDiskProblem(LocalBuild build) {
    for (Volume volume : build.volumes) {
      String problem = volume.getHealth().getStatus().problem();
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  void addFoundFile(LocalBuild build, Volume volume, FoundFile found) {
    if (found.key() == null) {
      build.deletions.add(new FileDeletion(volume, build.key, found.path(), found.sizeBytes()));
    } else if (found.damage() != null) {
      if (found.damage() instanceof CorruptFileException) {
        build.deletions.add(new FileDeletion(volume, found.key(), found.path(), found.sizeBytes()));
      } else {
        addUnreadableFile(
            build,
            volume,
            found.key().partition(),
            found.path(),
            found.sizeBytes(),
            OpenPartition.Range.EMPTY);
      }
      recordDamage(build, found.key().partition(), found.damage());
    } else if (found.manifest() != null && volume.equals(volumes.getPrimary())) {
      build.setManifest(found.manifest(), found.modifiedAtMillis());
      build.clearProblem(FileKey.MANIFEST);
    } else if (found.partition() != null) {
      addFile(
          build,
          found.partition(),
          build.isCoveredByManifest(found.modifiedAtMillis())
              ? found.modifiedAtMillis()
              : LocalBuild.NEVER_VERIFIED);
    }
  }

  private void recordDamage(LocalBuild build, int partition, Throwable failure) {
    boolean isCorrupt = failure instanceof CorruptFileException;
    errorLog.warn(
        (isCorrupt ? "Discarding a damaged file of table " : "Cannot read a file of table ")
            + build.key.table(),
        failure);
    statistics.damagedFiles.increment();
    recordProblem(
        build,
        partition,
        (isCorrupt ? "Damaged on disk: " : "Unreadable on disk: ") + Errors.describe(failure));
    requestReport();
  }

  private void scheduleDeletion(LocalBuild build, OpenPartition file) {
    filesToClose.add(file);
    build.deletions.add(
        new FileDeletion(
            volumes.getVolume(file),
            new FileKey(build.key, file.getIndex().getSpec().partition()),
            file.getPath(),
            file.getIndex().getFileBytes()));
  }

  private static void scheduleDeletion(LocalBuild build, UnreadableFile file) {
    build.deletions.add(new FileDeletion(file.volume, file.key, file.path, file.sizeBytes));
  }

  /** Returns whether {@code path} on {@code volume} may be the directory entry of {@code file}. */
  private boolean mayNameFile(Volume volume, Path path, OpenPartition file) {
    return volume.hasSameDiskId(volumes.getVolume(file))
        && path.endsWith(file.getPath().getFileName());
  }

  /** A build stays, and is reported, while a failed disk may have files of it. */
  private void removeBuild(LocalBuild build) {
    for (Volume volume : build.volumes) {
      if (volume.isHealthy() && !build.directoryRemovals.containsKey(volume)) {
        build.directoryRemovals.put(
            volume,
            volume.submitChange(() -> {
              volume.getDirectory().deleteBuildDirectory(build.key);
              volume.verifyIdentity();
            }));
      }
    }
    build.manifest = null;
    build.manifestDownload = null;
    if (build.volumes.isEmpty()) {
      builds.remove(build.key);
    }
  }

  private void finishDirectoryRemovals(LocalBuild build) {
    build
        .directoryRemovals
        .entrySet()
        .removeIf(removal -> {
          Future.State outcome = removal.getValue().state();
          if (outcome == Future.State.SUCCESS) {
            build.volumes.remove(removal.getKey());
          } else if (outcome == Future.State.FAILED) {
            errorLog.warn("Cannot delete build " + build.key, removal.getValue().exceptionNow());
          }
          return outcome != Future.State.RUNNING;
        });
  }

  private void closeRemovedFiles() {
    filesToClose.forEach(OpenPartition::close);
    filesToClose.clear();
  }
}
