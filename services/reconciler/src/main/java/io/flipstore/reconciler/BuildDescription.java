package io.flipstore.reconciler;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.BuildContent;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ColumnSummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the reconciler needs from a build's manifest.
 *
 * @param partitionBytes the size of each partition file
 * @param savedBytes what patches save of the download of one copy
 */
public record BuildDescription(
    BuildId buildId,
    long hashSeed,
    int formatVersion,
    long recordCount,
    long builtAtMillis,
    String keyColumn,
    List<String> valueColumns,
    List<Long> partitionBytes,
    @Nullable Long contentDigest,
    Map<String, Long> keyFormCounts,
    List<ColumnSummary> valueStatistics,
    long savedBytes,
    BuildContent content) {
  public BuildDescription {
    valueColumns = List.copyOf(valueColumns);
    partitionBytes = List.copyOf(partitionBytes);
  }

  /** Describes a build whose manifest does not summarize its content. */
  public BuildDescription(
      BuildId buildId,
      long hashSeed,
      int formatVersion,
      long recordCount,
      long builtAtMillis,
      String keyColumn,
      List<String> valueColumns,
      List<Long> partitionBytes,
      @Nullable Long contentDigest,
      Map<String, Long> keyFormCounts,
      List<ColumnSummary> valueStatistics,
      long savedBytes) {
    this(
        buildId,
        hashSeed,
        formatVersion,
        recordCount,
        builtAtMillis,
        keyColumn,
        valueColumns,
        partitionBytes,
        contentDigest,
        keyFormCounts,
        valueStatistics,
        savedBytes,
        BuildContent.NONE);
  }

  /** Describes a build whose manifest has no content digest, column statistics or patches. */
  public BuildDescription(
      BuildId buildId,
      long hashSeed,
      int formatVersion,
      long recordCount,
      long builtAtMillis,
      String keyColumn,
      List<String> valueColumns,
      List<Long> partitionBytes) {
    this(
        buildId,
        hashSeed,
        formatVersion,
        recordCount,
        builtAtMillis,
        keyColumn,
        valueColumns,
        partitionBytes,
        null,
        Map.of(),
        List.of(),
        0);
  }

  public BuildSummary toSummary() {
    return new BuildSummary(
        buildId,
        hashSeed,
        formatVersion,
        recordCount,
        partitionBytes.stream().mapToLong(Long::longValue).sum(),
        partitionBytes.size(),
        builtAtMillis,
        keyColumn,
        valueColumns,
        contentDigest,
        keyFormCounts,
        valueStatistics,
        savedBytes,
        content);
  }
}
