package io.flipstore.server.transfer;

import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.OpenPartition;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.storage.RateLimiter;
import io.flipstore.service.Errors;
import io.flipstore.service.RepeatedErrorLog;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All builds in the data directory: loads them, and takes files out of service. Owned by the
 * reconciler's thread.
 */
final class LocalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFiles.class);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Map<BuildKey, LocalBuild> builds = new LinkedHashMap<>();
  private final List<OpenPartition> filesToClose = new ArrayList<>();
  private final DataDirectory directory;
  private final TransferStatistics statistics;
  private final RateLimiter budget;
  private final ServingState state;
  private boolean isReportUrgent;

  LocalFiles(TransferContext context, ServingState state) {
    this.state = state;
    directory = context.directory();
    statistics = context.statistics();
    budget = context.budget();
  }

  /**
   * Returns whether {@code failure} shows that a file is damaged or missing. A lack of descriptors
   * or permissions says nothing about its content.
   */
  static boolean isDamage(Exception failure) {
    return failure instanceof NoSuchFileException
        || (failure instanceof IOException && !(failure instanceof FileSystemException));
  }

  /** Opens the files of an earlier process. It reads only their indexes. */
  void loadBuilds(PartitionOpener opener, long nowNanos) throws IOException {
    for (BuildKey key : directory.listBuilds()) {
      LocalBuild build = getOrCreateBuild(key);
      for (Path path : directory.listFiles(key)) {
        FileKey file = FileKey.parseFileName(key, path.getFileName().toString());
        if (file == null) {
          build.deletions.add(new FileDeletion(path, Files.size(path), budget));
        } else {
          loadFile(build, file, opener, nowNanos);
        }
      }
    }
    publishInventory();
  }

  Collection<LocalBuild> getBuilds() {
    return builds.values();
  }

  LocalBuild getOrCreateBuild(BuildKey key) {
    return builds.computeIfAbsent(key, LocalBuild::new);
  }

  long getUsedBytes() {
    return builds.values().stream().mapToLong(LocalBuild::getUsedBytes).sum();
  }

  void recordProblem(LocalBuild build, int partition, String problem) {
    isReportUrgent |= build.putProblem(partition, problem);
  }

  /** Notes that the leader should see the next inventory without delay. */
  void requestReport() {
    isReportUrgent = true;
  }

  /** Takes a damaged file out of service, unless it has been removed or replaced already. */
  void discardDamagedFile(OpenPartition file, Exception failure) {
    int partition = file.getIndex().getSpec().partition();
    for (LocalBuild build : builds.values()) {
      if (build.holdsFile(partition, file)) {
        discardReadyFile(build, partition);
        recordDamage(build, partition, failure);
      }
    }
  }

  /** Schedules the deletion of everything that {@code assignment} does not ask for. */
  void discardUnassignedFiles(ServerAssignment assignment) {
    for (LocalBuild build : List.copyOf(builds.values())) {
      BitSet unassigned = build.getReadyPartitions();
      unassigned.andNot(assignment.getKeptPartitions(build.key));
      if (!unassigned.isEmpty()) {
        LOG.info(
            "Deleting {} unassigned partitions of build {}", unassigned.cardinality(), build.key);
        unassigned.stream().forEach(partition -> discardReadyFile(build, partition));
      }
      BitSet required = assignment.getRequiredPartitions(build.key);
      build
          .downloads
          .entrySet()
          .removeIf(
              entry -> !required.get(entry.getKey()) && abandonDownload(build, entry.getValue()));
      build.retainProblems(required);
      if (required.isEmpty() && build.isEmpty()) {
        deleteBuild(build.key);
      }
    }
  }

  /**
   * Makes the changes visible to lookups and heartbeats, and returns whether a report is urgent.
   */
  boolean publishInventory() {
    Map<BuildKey, Inventory.BuildFiles> snapshots = new LinkedHashMap<>();
    builds.forEach((key, build) -> snapshots.put(key, build.createSnapshot()));
    Inventory inventory = new Inventory(snapshots, getUsedBytes());
    if (!inventory.equals(state.getInventory())) {
      state.setInventory(inventory);
    }
    closeRemovedFiles();
    boolean wasReportUrgent = isReportUrgent;
    isReportUrgent = false;
    return wasReportUrgent;
  }

  void closeAllFiles() {
    builds
        .values()
        .forEach(build -> filesToClose.addAll(build.createSnapshot().partitions().values()));
    builds.clear();
    closeRemovedFiles();
  }

  private void loadFile(LocalBuild build, FileKey file, PartitionOpener opener, long nowNanos)
      throws IOException {
    Path path = directory.getFile(file);
    long sizeBytes = Files.size(path);
    try {
      if (file.isManifest()) {
        build.manifest = ManifestDownload.decodeManifest(Files.readAllBytes(path), file);
      } else {
        OpenPartition partition = opener.openPartition(path, build.key.buildId(), file.partition());
        build.putFile(file.partition(), new LocalBuild.ReadyFile(partition, sizeBytes, nowNanos));
      }
    } catch (IOException e) {
      if (!isDamage(e)) {
        throw e;
      }
      scheduleDeletion(build, file, sizeBytes);
      recordDamage(build, file.partition(), e);
    }
  }

  private void recordDamage(LocalBuild build, int partition, Exception failure) {
    LOG.warn(
        "Discarding damaged file {}: {}",
        new FileKey(build.key, partition),
        Errors.describe(failure));
    statistics.damagedFiles.increment();
    recordProblem(build, partition, "Damaged on disk: " + Errors.describe(failure));
    requestReport();
  }

  private void discardReadyFile(LocalBuild build, int partition) {
    LocalBuild.ReadyFile file = build.removeFile(partition);
    filesToClose.add(file.partition());
    scheduleDeletion(build, new FileKey(build.key, partition), file.sizeBytes());
  }

  /** Renames the file first, so that neither a restart nor a peer finds it half truncated. */
  private void scheduleDeletion(LocalBuild build, FileKey file, long sizeBytes) {
    Path renamed = directory.createTemporaryPath(file, "deleted");
    try {
      Files.move(directory.getFile(file), renamed);
      build.deletions.add(new FileDeletion(renamed, sizeBytes, budget));
    } catch (IOException e) {
      errorLog.warn("Cannot rename a file for deletion", e);
    }
  }

  /** Returns false if the download is still running. */
  private boolean abandonDownload(LocalBuild build, PartitionDownload download) {
    if (download.isRunning()) {
      download.requestPause();
      return false;
    }
    build.deletions.add(
        new FileDeletion(download.getPartialFile(), download.getSizeBytes(), budget));
    return true;
  }

  private void deleteBuild(BuildKey key) {
    try {
      directory.deleteBuildDirectory(key);
      builds.remove(key);
    } catch (IOException e) {
      errorLog.warn("Cannot delete build " + key, e);
    }
  }

  private void closeRemovedFiles() {
    filesToClose.forEach(OpenPartition::close);
    filesToClose.clear();
  }
}
