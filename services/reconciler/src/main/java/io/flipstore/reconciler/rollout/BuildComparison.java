package io.flipstore.reconciler.rollout;

import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ColumnSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds the differences in size and columns that suggest a broken export. */
final class BuildComparison {
  /** Below both of these, the number of a column's non-null values varies by chance. */
  private static final long MIN_VALUE_COUNT = 100;

  private static final double MIN_NON_NULL_FRACTION = 0.1;

  private BuildComparison() {}

  /**
   * Returns how {@code build} differs from {@code reference} beyond the table's policy, or null.
   */
  static @Nullable String findDifference(Version reference, BuildDescription build) {
    BuildSummary previous = reference.publication.build();
    long minRecordCount =
        (long)
            Math.ceil(previous.recordCount() * reference.table.getPolicy().minRecordCountRatio());
    if (build.recordCount() > 0 && build.recordCount() < minRecordCount) {
      return "the record count fell from %d in version %d to %d, below the minimum of %d"
          .formatted(previous.recordCount(), reference.number, build.recordCount(), minRecordCount);
    }
    if (!previous.keyColumn().equalsIgnoreCase(build.keyColumn())) {
      return "the key column changed from '%s' in version %d to '%s'"
          .formatted(previous.keyColumn(), reference.number, build.keyColumn());
    }
    if (!normalizeColumns(previous.valueColumns()).equals(normalizeColumns(build.valueColumns()))) {
      return "the value columns changed from %s in version %d to %s"
          .formatted(previous.valueColumns(), reference.number, build.valueColumns());
    }
    List<ColumnSummary> before = sortColumns(previous.valueStatistics());
    List<ColumnSummary> after = sortColumns(build.valueStatistics());
    String difference = null;
    // The manifest of an older release has no statistics.
    if (before.size() == after.size() && build.recordCount() > 0) {
      for (int index = 0; difference == null && index < after.size(); index++) {
        difference = findColumnDifference(reference, before.get(index), after.get(index));
      }
    }
    return difference;
  }

  private static @Nullable String findColumnDifference(
      Version reference, ColumnSummary before, ColumnSummary after) {
    boolean hasEnoughValues =
        before.rowCount() - before.nullCount() >= MIN_VALUE_COUNT
            || before.getNonNullFraction() >= MIN_NON_NULL_FRACTION;
    if (hasEnoughValues
        && after.getNonNullFraction()
            < before.getNonNullFraction() * reference.table.getPolicy().minRecordCountRatio()) {
      return String.format(
          Locale.ROOT,
          "the nulls in column '%s' rose from %.1f%% of the rows in version %d to %.1f%%",
          after.name(),
          100 - 100 * before.getNonNullFraction(),
          reference.number,
          100 - 100 * after.getNonNullFraction());
    }
    if (!before.type().equals(after.type())
        && !before.type().equals(ColumnSummary.UNKNOWN_TYPE)
        && !after.type().equals(ColumnSummary.UNKNOWN_TYPE)) {
      return "the type of column '%s' changed from %s in version %d to %s"
          .formatted(after.name(), before.type(), reference.number, after.type());
    }
    return null;
  }

  private static List<ColumnSummary> sortColumns(List<ColumnSummary> columns) {
    return columns.stream()
        .sorted(
            Comparator.comparing(ColumnSummary::name, String.CASE_INSENSITIVE_ORDER)
                .thenComparing(ColumnSummary::name))
        .toList();
  }

  private static List<String> normalizeColumns(List<String> columns) {
    return columns.stream().map(column -> column.toLowerCase(Locale.ROOT)).sorted().toList();
  }
}
