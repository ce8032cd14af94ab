package io.flipstore.reconciler;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.BuildSummary;
import java.util.List;

/**
 * What the reconciler needs from a build's manifest.
 *
 * @param partitionBytes the size of each partition file
 */
public record BuildDescription(
    BuildId buildId,
    long hashSeed,
    int formatVersion,
    long recordCount,
    long builtAtMillis,
    String keyColumn,
    List<String> valueColumns,
    List<Long> partitionBytes) {
  public BuildDescription {
    valueColumns = List.copyOf(valueColumns);
    partitionBytes = List.copyOf(partitionBytes);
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
        valueColumns);
  }
}
