package io.flipstore.simulation;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.server.plan.BuildProgress;
import io.flipstore.server.storage.BuildIdentity;
import io.flipstore.server.storage.BuildKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One server's partition files and its one download in progress. */
final class SimulatedDisk {
  record PartitionFile(String table, BuildId buildId, int partition) {}

  static final double PATCH_SIZE_RATIO = 0.06;

  long capacityBytes = 1L << 44;

  /** The bytes written by downloads, from patches too. */
  long downloadedBytes;

  /** The part of those in completed files. This model discards a file that another overtakes. */
  long completedBytes;

  /** The bytes received over the network. */
  double receivedBytes;

  /** The builds whose files have damage that only the checksum of a patched file reveals. */
  final Set<BuildId> damagedBases = new HashSet<>();

  /** The size of unassigned files that a test has left on the disk. */
  long undeletedBytes;

  private final SimulatedBlobStore blobStore;
  private final Map<BuildId, BuildReport> builds = new LinkedHashMap<>();
  private long usedBytes;
  private PartitionFile partialFile;
  private long partialBytes;
  private boolean isPatching;
  private final Set<PartitionFile> failedPatches = new HashSet<>();

  SimulatedDisk(SimulatedBlobStore blobStore) {
    this.blobStore = blobStore;
  }

  long getUsedBytes() {
    return usedBytes + undeletedBytes;
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  List<Integer> getPartitions(BuildId buildId) {
    BuildReport build = builds.get(buildId);
    return build == null ? List.of() : build.readyPartitions();
  }

  boolean hasFile(BuildId buildId, int partition) {
    return Collections.binarySearch(getPartitions(buildId), partition) >= 0;
  }

  long getSizeBytes(BuildId buildId, List<Integer> partitions) {
    List<Long> sizes = blobStore.builds.get(buildId).partitionBytes();
    return partitions.stream().mapToLong(sizes::get).sum();
  }

  /** Writes at most {@code maxBytes} of a file, and returns how many it wrote. */
  long writeFile(PartitionFile file, long maxBytes) {
    if (!file.equals(partialFile)) {
      partialFile = file;
      partialBytes = 0;
      isPatching = canPatch(file);
      builds.putIfAbsent(
          file.buildId(), new BuildReport(file.table(), file.buildId(), List.of(), 0, null));
    }
    long sizeBytes = getSizeBytes(file.buildId(), List.of(file.partition()));
    if (isPatching && !canPatch(file)) {
      restartInFull();
    }
    long writtenBytes = Math.min(maxBytes, sizeBytes - partialBytes);
    partialBytes += writtenBytes;
    downloadedBytes += writtenBytes;
    receivedBytes += (double) writtenBytes * (isPatching ? PATCH_SIZE_RATIO : 1);
    if (partialBytes == sizeBytes
        && isPatching
        && (blobStore.damagedPatches.contains(file.buildId())
            || damagedBases.contains(blobStore.baseBuilds.get(file.buildId())))) {
      restartInFull();
    }
    if (partialBytes == sizeBytes) {
      List<Integer> partitions =
          Stream.concat(getPartitions(file.buildId()).stream(), Stream.of(file.partition()))
              .sorted()
              .toList();
      builds.put(
          file.buildId(), new BuildReport(file.table(), file.buildId(), partitions, 0, null));
      usedBytes += sizeBytes;
      completedBytes += sizeBytes;
      partialFile = null;
    }
    return writtenBytes;
  }

  /**
   * Describes the builds on this disk and the {@code routedBuilds}. Manifests take no time to load.
   */
  Map<BuildKey, BuildProgress> describeBuilds(Set<BuildKey> routedBuilds) {
    Map<BuildKey, BuildProgress> progress = new LinkedHashMap<>();
    routedBuilds.forEach(key -> progress.put(key, new Progress(key.buildId())));
    builds.forEach(
        (id, report) -> progress.put(new BuildKey(report.table(), id), new Progress(id)));
    return progress;
  }

  private final class Progress implements BuildProgress {
    private final BuildDescription build;

    Progress(BuildId buildId) {
      build = blobStore.builds.get(buildId);
    }

    @Override
    public BuildIdentity findIdentity() {
      return new BuildIdentity(
          build.builtAtMillis(), build.hashSeed(), build.partitionBytes().size());
    }

    @Override
    public BitSet getHeldPartitions() {
      BitSet partitions = new BitSet();
      getPartitions(build.buildId()).forEach(partitions::set);
      return partitions;
    }

    @Override
    public long getPartitionBytes(int partition) {
      return build.partitionBytes().get(partition);
    }

    @Override
    public long getPartialBytes() {
      return partialFile != null && partialFile.buildId().equals(build.buildId())
          ? partialBytes
          : 0;
    }
  }

  void deleteFiles(BuildId buildId, BitSet partitions, boolean isPending) {
    if (!partitions.isEmpty()) {
      replacePartitions(
          builds.get(buildId),
          getPartitions(buildId).stream().filter(partition -> !partitions.get(partition)).toList());
    }
    if (!isPending && getPartitions(buildId).isEmpty()) {
      builds.remove(buildId);
    }
  }

  void deleteAllFiles() {
    builds.clear();
    usedBytes = 0;
  }

  /** Discards one file of each build, as a server does when it finds them corrupt. */
  void corruptFiles() {
    List.copyOf(builds.values())
        .forEach(
            build -> replacePartitions(build, build.readyPartitions().stream().skip(1).toList()));
  }

  List<BuildReport> createReports() {
    List<BuildReport> reports = new ArrayList<>(builds.size());
    for (BuildReport build : builds.values()) {
      boolean isDownloading = partialFile != null && partialFile.buildId().equals(build.buildId());
      reports.add(
          isDownloading
              ? new BuildReport(
                  build.table(), build.buildId(), build.readyPartitions(), partialBytes, null)
              : build);
    }
    return reports;
  }

  private boolean canPatch(PartitionFile file) {
    BuildId baseBuildId = blobStore.baseBuilds.get(file.buildId());
    return baseBuildId != null
        && !failedPatches.contains(file)
        && hasFile(baseBuildId, file.partition())
        && !blobStore.isDown
        && !blobStore.missingPatches.contains(file.buildId());
  }

  private void restartInFull() {
    failedPatches.add(partialFile);
    isPatching = false;
    partialBytes = 0;
  }

  private void replacePartitions(BuildReport build, List<Integer> partitions) {
    if (partitions.size() != build.readyPartitions().size()) {
      usedBytes +=
          getSizeBytes(build.buildId(), partitions)
              - getSizeBytes(build.buildId(), build.readyPartitions());
      builds.put(
          build.buildId(), new BuildReport(build.table(), build.buildId(), partitions, 0, null));
    }
  }
}
