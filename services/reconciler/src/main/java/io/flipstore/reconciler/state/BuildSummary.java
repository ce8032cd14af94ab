package io.flipstore.reconciler.state;

import io.flipstore.protocol.BuildId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The facts of a build's manifest that are kept with each version.
 *
 * @param contentDigest equal for builds with equal records; null if the manifest has none
 * @param keyFormCounts as {@link ColumnSummary#formCounts}, for the key
 * @param valueColumns in a removed version, as {@link ColumnNames#abbreviateNames} returns them
 * @param valueStatistics empty if the manifest has none, and in a removed version
 * @param savedBytes what patches save of the download of one copy
 */
public record BuildSummary(
    BuildId buildId,
    long hashSeed,
    int formatVersion,
    long recordCount,
    long sizeBytes,
    int partitionCount,
    long builtAtMillis,
    String keyColumn,
    List<String> valueColumns,
    @Nullable Long contentDigest,
    Map<String, Long> keyFormCounts,
    List<ColumnSummary> valueStatistics,
    long savedBytes,
    BuildContent content) {
  public BuildSummary {
    content = Objects.requireNonNullElse(content, BuildContent.NONE); // Release 0.4.0 omits it.
    keyFormCounts = Objects.requireNonNullElse(keyFormCounts, Map.of()); // Release 0.2.0 omits it.
    valueStatistics =
        Objects.requireNonNullElse(valueStatistics, List.of()); // Absent in state format 1.
  }

  /** Returns a summary whose size does not depend on the columns. */
  BuildSummary abbreviateColumns() {
    return withColumns(
        ColumnNames.abbreviateNames(List.of(keyColumn)).getFirst(),
        ColumnNames.abbreviateNames(valueColumns),
        List.of());
  }

  /** Reverses {@link #abbreviateColumns}, given a complete summary of the same build. */
  BuildSummary withColumnsOf(BuildSummary complete) {
    return withColumns(complete.keyColumn, complete.valueColumns, complete.valueStatistics);
  }

  private BuildSummary withColumns(
      String key, List<String> values, List<ColumnSummary> statistics) {
    return new BuildSummary(
        buildId,
        hashSeed,
        formatVersion,
        recordCount,
        sizeBytes,
        partitionCount,
        builtAtMillis,
        key,
        values,
        contentDigest,
        keyFormCounts,
        statistics,
        savedBytes,
        content);
  }
}
