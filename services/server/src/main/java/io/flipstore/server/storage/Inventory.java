package io.flipstore.server.storage;

import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.lookup.disk.OpenPartition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of the local files.
 *
 * @param usedBytes the size of all partition files; one being downloaded counts in full
 * @param usedBytesByVolume the same for each volume; only complete files for one that is no target
 * @param hasUnscannedDisk whether a disk is out of service, so that {@code builds} may be
 *     incomplete
 */
public record Inventory(
    Map<BuildKey, BuildFiles> builds,
    long usedBytes,
    Map<Volume, Long> usedBytesByVolume,
    boolean hasUnscannedDisk) {
  public static final Inventory EMPTY = new Inventory(Map.of(), 0, Map.of(), true);

  /**
   * The files of one build, in the terms of {@link io.flipstore.adminapi.heartbeat.BuildReport}.
   */
  public record BuildFiles(
      @Nullable BuildIdentity identity,
      Map<Integer, OpenPartition> partitions,
      long partialBytes,
      @Nullable String problem) {}

  public Map<Integer, OpenPartition> getPartitions(BuildKey build) {
    BuildFiles files = builds.get(build);
    return files == null ? Map.of() : files.partitions();
  }

  /** Returns the files of {@code version}; none if they are of another build with the same id. */
  public Map<Integer, OpenPartition> getPartitions(BuildKey build, VersionRouting version) {
    BuildFiles files = builds.get(build);
    return files != null && files.identity() != null && files.identity().matchesVersion(version)
        ? files.partitions()
        : Map.of();
  }
}
