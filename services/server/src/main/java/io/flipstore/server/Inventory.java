package io.flipstore.server;

import io.flipstore.server.lookup.OpenPartition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of the local files.
 *
 * @param usedBytes the size of all partition files; one being downloaded counts in full
 */
record Inventory(Map<BuildKey, BuildFiles> builds, long usedBytes) {
  static final Inventory EMPTY = new Inventory(Map.of(), 0);

  /** The files of one build, in the terms of {@link io.flipstore.control.heartbeat.BuildReport}. */
  record BuildFiles(
      Map<Integer, OpenPartition> partitions, long partialBytes, @Nullable String problem) {}

  Map<Integer, OpenPartition> getPartitions(BuildKey build) {
    BuildFiles files = builds.get(build);
    return files == null ? Map.of() : files.partitions();
  }
}
