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
 * @param valueStatistics empty if the manifest has none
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
    long savedBytes) {
  public BuildSummary {
    keyFormCounts = Objects.requireNonNullElse(keyFormCounts, Map.of()); // Release 0.2.0 omits it.
    valueStatistics =
        Objects.requireNonNullElse(valueStatistics, List.of()); // Absent in state format 1.
  }
}
