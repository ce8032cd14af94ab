package io.flipstore.reconciler.rollout;

import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ColumnNames;
import io.flipstore.reconciler.state.ColumnSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the differences in size and columns that suggest a broken export. */
final class BuildComparison {
  /** Below both of these, the number of a column's non-null values varies by chance. */
  private static final long MIN_VALUE_COUNT = 100;

  private static final double MIN_NON_NULL_FRACTION = 0.1;

  /** A rarer form of key is not compared. About 10% of fixed-width numbers start with a zero. */
  private static final double MIN_KEY_FORM_FRACTION = 0.05;

  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final int MAX_NAME_CHARS = 200;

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
    if (previous.keyColumn().isEmpty()) {
      return null; // A restore found no manifest, so the columns are unknown.
    }
    if (!ColumnNames.areEquivalent(List.of(previous.keyColumn()), List.of(build.keyColumn()))) {
      return "the key column changed from '%s' in version %d to '%s'"
          .formatted(
              shortenName(previous.keyColumn()), reference.number, shortenName(build.keyColumn()));
    }
    if (!ColumnNames.areEquivalent(previous.valueColumns(), build.valueColumns())) {
      return "the value columns changed from %s in version %d to %s"
          .formatted(
              describeColumns(previous.valueColumns(), build.valueColumns()),
              reference.number,
              describeColumns(build.valueColumns(), previous.valueColumns()));
    }
    List<ColumnSummary> before = sortColumns(previous.valueStatistics());
    List<ColumnSummary> after = sortColumns(build.valueStatistics());
    String difference = findKeyDifference(reference, build);
    // The manifest of an older release has no statistics.
    if (before.size() == after.size() && build.recordCount() > 0) {
      for (int index = 0; difference == null && index < after.size(); index++) {
        difference = findColumnDifference(reference, before.get(index), after.get(index));
      }
    }
    return difference;
  }

  /** Describes integer keys in floating-point notation, unless {@code reference} has such keys. */
  static @Nullable String findConvertedKeys(@Nullable Version reference, BuildDescription build) {
    Map<String, FormCounts> previousParts =
        FormCounts.splitKeyParts(
            reference == null ? Map.of() : reference.publication.build().keyFormCounts());
    for (var part : FormCounts.splitKeyParts(build.keyFormCounts()).entrySet()) {
      FormCounts keys = part.getValue();
      if (keys.hasConvertedIntegers()
          && !previousParts
              .getOrDefault(part.getKey(), FormCounts.UNKNOWN)
              .hasFloatingPointText()) {
        boolean isWholeKey = part.getKey().isEmpty();
        return "%d of %d keys %s whole numbers in floating-point notation%s, such as 1001.0 or 1.2E+15, so a lookup of their digits finds nothing; export %s '%s' as an integer or as text"
            .formatted(
                keys.getCount(FormCounts.INTEGER_AS_FLOAT),
                keys.getRowCount(),
                isWholeKey ? "are" : "have",
                isWholeKey ? "" : " in part " + part.getKey(),
                isWholeKey ? "column" : "that part of",
                shortenName(build.keyColumn()));
      }
    }
    return null;
  }

  private static @Nullable String findKeyDifference(Version reference, BuildDescription build) {
    Map<String, FormCounts> newParts = FormCounts.splitKeyParts(build.keyFormCounts());
    for (var part :
        FormCounts.splitKeyParts(reference.publication.build().keyFormCounts()).entrySet()) {
      FormCounts after = newParts.getOrDefault(part.getKey(), FormCounts.UNKNOWN);
      if (hasKeyFormChanged(reference, part.getValue(), after)) {
        String subject =
            part.getKey().isEmpty() ? "the key" : "part " + part.getKey() + " of the key";
        return describeTypeChange(subject, reference, part.getValue(), after);
      }
    }
    return null;
  }

  /** Compares the keys' text, not their declared type, because readers look up the text. */
  private static boolean hasKeyFormChanged(Version reference, FormCounts before, FormCounts after) {
    for (String form : before.countsByForm().keySet()) {
      double fraction = before.getFraction(form);
      boolean isCommon =
          fraction > 0.5
              || (fraction >= MIN_KEY_FORM_FRACTION && before.getCount(form) >= MIN_VALUE_COUNT);
      if (isCommon
          && after.isKnown()
          && after.getFraction(form)
              < fraction * reference.table.getPolicy().minRecordCountRatio()) {
        return true;
      }
    }
    return hasBecomeFractional(before, after);
  }

  /** One row is enough, because some writers convert only large or round numbers. */
  private static boolean hasBecomeFractional(FormCounts before, FormCounts after) {
    return before.isIntegral() && after.hasFloatingPointText();
  }

  private static @Nullable String findColumnDifference(
      Version reference, ColumnSummary before, ColumnSummary after) {
    FormCounts formsBefore = new FormCounts(before.formCounts());
    FormCounts formsAfter = new FormCounts(after.formCounts());
    boolean hasForms = formsBefore.isKnown() && formsAfter.isKnown();
    long valueCountBefore = countValues(before, hasForms);
    double fractionBefore = (double) valueCountBefore / Math.max(1, before.rowCount());
    double fractionAfter = (double) countValues(after, hasForms) / Math.max(1, after.rowCount());
    String column = "column '" + shortenName(after.name()) + "'";
    if ((valueCountBefore >= MIN_VALUE_COUNT || fractionBefore >= MIN_NON_NULL_FRACTION)
        && fractionAfter < fractionBefore * reference.table.getPolicy().minRecordCountRatio()) {
      return String.format(
          Locale.ROOT,
          "the null, NaN or empty values in %s rose from %.1f%% of the rows in version %d to %.1f%%",
          column,
          100 - 100 * fractionBefore,
          reference.number,
          100 - 100 * fractionAfter);
    }
    if (!before.type().equals(after.type())
        && !before.type().equals(ColumnSummary.UNKNOWN_TYPE)
        && !after.type().equals(ColumnSummary.UNKNOWN_TYPE)) {
      return describeTypeChange(column, reference, before.type(), after.type());
    }
    return hasBecomeFractional(formsBefore, formsAfter)
        ? describeTypeChange(column, reference, formsBefore, formsAfter)
        : null;
  }

  /** A build of release 0.2.0 counts only nulls, so a comparison with it does too. */
  private static long countValues(ColumnSummary column, boolean hasForms) {
    return column.rowCount()
        - (hasForms
            ? column.formCounts().getOrDefault(FormCounts.MISSING, 0L)
            : column.nullCount());
  }

  private static String describeTypeChange(
      String subject, Version reference, Object before, Object after) {
    return "the type of %s changed from %s in version %d to %s"
        .formatted(subject, before, reference.number, after);
  }

  private static List<ColumnSummary> sortColumns(List<ColumnSummary> columns) {
    return columns.stream()
        .sorted(
            Comparator.comparing(ColumnSummary::name, String.CASE_INSENSITIVE_ORDER)
                .thenComparing(ColumnSummary::name))
        .toList();
  }

  /** The state keeps each rejection, so a long list is reduced to a few names that differ. */
  private static String describeColumns(List<String> columns, List<String> otherColumns) {
    if (!ColumnNames.isLong(columns)) {
      return columns.toString();
    }
    Set<String> others = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    others.addAll(otherColumns);
    List<String> examples =
        columns.stream()
            .filter(column -> !others.contains(column))
            .limit(MAX_EXAMPLE_COUNT)
            .map(BuildComparison::shortenName)
            .toList();
    return columns.size() + " columns" + (examples.isEmpty() ? "" : " including " + examples);
  }

  private static String shortenName(String name) {
    return name.length() > MAX_NAME_CHARS ? name.substring(0, MAX_NAME_CHARS) + "..." : name;
  }
}
