package io.flipstore.simulation;

import io.flipstore.control.heartbeat.BuildReport;
import io.flipstore.protocol.BuildId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One server's partition files and its one download in progress. */
final class SimulatedDisk {
  record PartitionFile(String table, BuildId buildId, int partition) {}

  long capacityBytes = 1L << 44;
  long downloadedBytes;

  /** The size of unassigned files that a test has left on the disk. */
  long undeletedBytes;

  private final SimulatedBlobStore blobStore;
  private final Map<BuildId, BuildReport> builds = new LinkedHashMap<>();
  private long usedBytes;
  private PartitionFile partialFile;
  private long partialBytes;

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
      builds.putIfAbsent(
          file.buildId(), new BuildReport(file.table(), file.buildId(), List.of(), 0, null));
    }
    long sizeBytes = getSizeBytes(file.buildId(), List.of(file.partition()));
    long writtenBytes = Math.min(maxBytes, sizeBytes - partialBytes);
    partialBytes += writtenBytes;
    downloadedBytes += writtenBytes;
    if (partialBytes == sizeBytes) {
      List<Integer> partitions =
          Stream.concat(getPartitions(file.buildId()).stream(), Stream.of(file.partition()))
              .sorted()
              .toList();
      builds.put(
          file.buildId(), new BuildReport(file.table(), file.buildId(), partitions, 0, null));
      usedBytes += sizeBytes;
      partialFile = null;
    }
    return writtenBytes;
  }

  void retainFiles(Map<BuildId, List<Integer>> assignedPartitions) {
    for (BuildReport build : List.copyOf(builds.values())) {
      List<Integer> assigned = assignedPartitions.getOrDefault(build.buildId(), List.of());
      if (!assigned.equals(build.readyPartitions())) {
        replacePartitions(
            build,
            build.readyPartitions().stream()
                .filter(partition -> Collections.binarySearch(assigned, partition) >= 0)
                .toList());
      }
      if (assigned.isEmpty()) {
        builds.remove(build.buildId());
      }
    }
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
