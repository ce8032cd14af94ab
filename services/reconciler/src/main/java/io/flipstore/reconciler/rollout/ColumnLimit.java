package io.flipstore.reconciler.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.state.StagedBuildRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the columns of a dataset. One commit rewrites all its tables, with every column of each
 * placed version, and must stay below ZooKeeper's limit even during a rollback.
 */
final class ColumnLimit {
  /** Bounds one version in a commit, which is compressed. */
  private static final long MAX_STORED_BYTES = 12 << 20;

  /** Bounds one version on the heap, however well its names compress. */
  private static final long MAX_NAME_BYTES = 24 << 20;

  /** Stands for a column's statistics. */
  private static final long BYTES_PER_COLUMN = 8;

  private ColumnLimit() {}

  /** Returns why the tables cannot be one dataset once they have {@code newBuilds}, or null. */
  static @Nullable String findRejection(
      Cluster cluster, Collection<String> tableNames, Map<String, BuildDescription> newBuilds) {
    List<List<String>> columnsByTable = new ArrayList<>();
    for (String name : tableNames) {
      BuildDescription build = newBuilds.get(name);
      Table table = cluster.tables.get(name);
      if (build != null) {
        columnsByTable.add(build.valueColumns());
      } else if (table != null) {
        columnsByTable.add(
            Stream.concat(
                    Stream.ofNullable(table.findStagedBuild()).map(StagedBuildRecord::build),
                    table.getPlacedVersions().stream().map(version -> version.publication.build()))
                .map(summary -> summary.valueColumns())
                .max(Comparator.comparingLong(ColumnLimit::countBytes))
                .orElse(List.of()));
      }
    }
    long nameBytes = columnsByTable.stream().mapToLong(ColumnLimit::countBytes).sum();
    if (nameBytes > MAX_NAME_BYTES) {
      return describeExcess("", MAX_NAME_BYTES, nameBytes);
    }
    long statisticsBytes = BYTES_PER_COLUMN * columnsByTable.stream().mapToLong(List::size).sum();
    // A version stores each name twice.
    if (2 * nameBytes + statisticsBytes <= MAX_STORED_BYTES) {
      return null;
    }
    long storedBytes =
        2 * columnsByTable.stream().mapToLong(ColumnLimit::countCompressedBytes).sum()
            + statisticsBytes;
    return storedBytes <= MAX_STORED_BYTES
        ? null
        : describeExcess(" in the coordinators' compressed state", MAX_STORED_BYTES, storedBytes);
  }

  /** Like the above, for the dataset of the tables in {@code newBuilds}. */
  static @Nullable String findRejection(
      Cluster cluster, NavigableMap<String, BuildDescription> newBuilds) {
    Dataset dataset = cluster.findDataset(newBuilds.firstKey());
    return findRejection(
        cluster, dataset == null ? newBuilds.keySet() : dataset.getTableNames(), newBuilds);
  }

  private static long countBytes(List<String> columns) {
    return columns.stream().mapToLong(name -> name.getBytes(UTF_8).length).sum();
  }

  private static long countCompressedBytes(List<String> columns) {
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(String.join(",", columns).getBytes(UTF_8));
      deflater.finish();
      byte[] buffer = new byte[8192];
      while (!deflater.finished()) {
        deflater.deflate(buffer);
      }
      return deflater.getBytesWritten();
    }
  }

  private static String describeExcess(String location, long maxBytes, long actualBytes) {
    return "the column names of a table or dataset may take %d bytes%s, but would take %d; use fewer columns or shorter names"
        .formatted(maxBytes, location, actualBytes);
  }
}
