package io.flipstore.reconciler.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.state.StagedBuildRecord;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the columns of a dataset. One commit rewrites all its tables, with every column of each
 * placed version, and must stay below ZooKeeper's limit even during a rollback.
 */
final class ColumnLimit {
  private static final long MAX_DATASET_BYTES = 6 << 20;

  /** Stands for a column's statistics. */
  private static final long BYTES_PER_COLUMN = 8;

  private ColumnLimit() {}

  /** Returns why the tables cannot be one dataset once they have {@code newBuilds}, or null. */
  static @Nullable String findRejection(
      Cluster cluster, Collection<String> tableNames, Map<String, BuildDescription> newBuilds) {
    long sizeBytes = 0;
    for (String name : tableNames) {
      BuildDescription build = newBuilds.get(name);
      Table table = cluster.tables.get(name);
      if (build != null) {
        sizeBytes += countBytes(build.valueColumns());
      } else if (table != null) {
        sizeBytes +=
            Stream.concat(
                    Stream.ofNullable(table.findStagedBuild()).map(StagedBuildRecord::build),
                    table.getPlacedVersions().stream().map(version -> version.publication.build()))
                .mapToLong(summary -> countBytes(summary.valueColumns()))
                .max()
                .orElse(0);
      }
    }
    return sizeBytes <= MAX_DATASET_BYTES
        ? null
        : "the column names of a table or dataset may take %d bytes, with %d more per column, but would take %d; use fewer columns or shorter names"
            .formatted(MAX_DATASET_BYTES, BYTES_PER_COLUMN, sizeBytes);
  }

  /** Like the above, for the dataset of the tables in {@code newBuilds}. */
  static @Nullable String findRejection(
      Cluster cluster, NavigableMap<String, BuildDescription> newBuilds) {
    Dataset dataset = cluster.findDataset(newBuilds.firstKey());
    return findRejection(
        cluster, dataset == null ? newBuilds.keySet() : dataset.getTableNames(), newBuilds);
  }

  private static long countBytes(List<String> columns) {
    return columns.stream().mapToLong(name -> name.getBytes(UTF_8).length + BYTES_PER_COLUMN).sum();
  }
}
