package io.flipstore.reconciler.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.state.StagedBuildRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the columns of a dataset and of the cluster. One commit can rewrite all tables, with every
 * column of each placed version, and must stay below ZooKeeper's limit even during a rollback.
 */
final class ColumnLimit {
  /** Bounds one version of a dataset in a commit, which is compressed. */
  private static final long MAX_STORED_BYTES = 12 << 20;

  /** Bounds one version of a dataset on the heap, however well its names compress. */
  private static final long MAX_NAME_BYTES = 24 << 20;

  /** How many datasets at those limits a cluster may hold. */
  private static final int CLUSTER_FACTOR = 4;

  /**
   * Names of up to this size are accepted in a full cluster, so wide tables block no narrow one.
   */
  private static final long NARROW_TABLE_BYTES = 4 << 10;

  /**
   * Bounds the statistics of all tables. For each placed version, a column typically takes 450
   * bytes of the leader's heap, and up to 30 bytes in a commit.
   */
  private static final long MAX_CLUSTER_COLUMN_COUNT = 40 * 16_384;

  /** Stands for a column's statistics. {@link #MAX_CLUSTER_COLUMN_COUNT} bounds any excess. */
  private static final long BYTES_PER_COLUMN = 8;

  private ColumnLimit() {}

  /** Returns why the tables cannot be one dataset once they have {@code newBuilds}, or null. */
  static @Nullable String findRejection(
      Cluster cluster, Collection<String> tableNames, Map<String, BuildDescription> newBuilds) {
    return findExcess("a table or dataset", 1, listColumns(cluster, tableNames, newBuilds));
  }

  /**
   * Like the above, for the dataset of the tables in {@code newBuilds}. If their columns grow, it
   * also checks the whole cluster.
   */
  static @Nullable String findRejection(
      Cluster cluster, NavigableMap<String, BuildDescription> newBuilds) {
    Dataset dataset = cluster.findDataset(newBuilds.firstKey());
    String rejection =
        findRejection(
            cluster, dataset == null ? newBuilds.keySet() : dataset.getTableNames(), newBuilds);
    boolean isGrowing =
        newBuilds.entrySet().stream()
            .anyMatch(build -> isGrowing(cluster, build.getKey(), build.getValue().valueColumns()));

    if (rejection != null || !isGrowing) {
      return rejection;
    }
    List<String> tableNames =
        Stream.concat(cluster.tables.keySet().stream(), newBuilds.keySet().stream())
            .distinct()
            .toList();
    List<List<String>> columnsByTable = listColumns(cluster, tableNames, newBuilds);
    long columnCount =
        tableNames.stream()
            .mapToLong(name -> {
              BuildDescription build = newBuilds.get(name);
              return build != null ? build.valueColumns().size() : getMaxColumnCount(cluster, name);
            })
            .sum();
    return columnCount > MAX_CLUSTER_COLUMN_COUNT
        ? "all tables may have %d value columns, but would have %d; use fewer columns"
            .formatted(MAX_CLUSTER_COLUMN_COUNT, columnCount)
        : findExcess("all tables", CLUSTER_FACTOR, columnsByTable);
  }

  private static List<List<String>> listColumns(
      Cluster cluster, Collection<String> tableNames, Map<String, BuildDescription> newBuilds) {
    return tableNames.stream()
        .map(name -> {
          BuildDescription build = newBuilds.get(name);
          return build != null ? build.valueColumns() : findWidestColumns(cluster, name);
        })
        .toList();
  }

  private static boolean isGrowing(Cluster cluster, String tableName, List<String> columns) {
    long nameBytes = countBytes(columns);
    return nameBytes > NARROW_TABLE_BYTES
        && (nameBytes > countBytes(findWidestColumns(cluster, tableName))
            || columns.size() > getMaxColumnCount(cluster, tableName));
  }

  private static int getMaxColumnCount(Cluster cluster, String tableName) {
    return streamColumns(cluster, tableName).mapToInt(List::size).max().orElse(0);
  }

  private static List<String> findWidestColumns(Cluster cluster, String tableName) {
    return streamColumns(cluster, tableName)
        .max(Comparator.comparingLong(ColumnLimit::countBytes))
        .orElse(List.of());
  }

  /** Returns the columns of the table's staged build and of each placed version. */
  private static Stream<List<String>> streamColumns(Cluster cluster, String tableName) {
    Table table = cluster.tables.get(tableName);
    if (table == null) {
      return Stream.empty();
    }
    return Stream.concat(
            Stream.ofNullable(table.findStagedBuild()).map(StagedBuildRecord::build),
            table.getPlacedVersions().stream().map(version -> version.publication.build()))
        .map(summary -> summary.valueColumns());
  }

  private static @Nullable String findExcess(
      String scope, int factor, List<List<String>> columnsByTable) {
    long nameBytes = columnsByTable.stream().mapToLong(ColumnLimit::countBytes).sum();
    if (nameBytes > factor * MAX_NAME_BYTES) {
      return describeExcess(scope, "", factor * MAX_NAME_BYTES, nameBytes);
    }
    long maxStoredBytes = factor * MAX_STORED_BYTES;
    long statisticsBytes = BYTES_PER_COLUMN * countColumns(columnsByTable);
    // A version stores each name twice.
    if (2 * nameBytes + statisticsBytes <= maxStoredBytes) {
      return null;
    }
    long storedBytes =
        2 * columnsByTable.stream().mapToLong(ColumnLimit::countCompressedBytes).sum()
            + statisticsBytes;
    return storedBytes <= maxStoredBytes
        ? null
        : describeExcess(
            scope, " in the coordinators' compressed state", maxStoredBytes, storedBytes);
  }

  private static long countColumns(List<List<String>> columnsByTable) {
    return columnsByTable.stream().mapToLong(List::size).sum();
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

  private static String describeExcess(
      String scope, String location, long maxBytes, long actualBytes) {
    return "the column names of %s may take %d bytes%s, but would take %d; use fewer columns or shorter names"
        .formatted(scope, maxBytes, location, actualBytes);
  }
}
