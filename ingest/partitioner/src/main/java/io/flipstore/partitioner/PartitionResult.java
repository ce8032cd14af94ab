package io.flipstore.partitioner;

import io.flipstore.format.ContentSummary;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.RowChanges;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one finished partition contributes to the manifest. */
public final class PartitionResult implements Serializable {
  private static final long serialVersionUID = 1L;

  private final PartitionInfo info;
  private final ValueDigests values;
  private final BaseComparer.@Nullable Counts counts;

  PartitionResult(PartitionInfo info, ValueDigests values, BaseComparer.@Nullable Counts counts) {
    this.info = info;
    this.values = values;
    this.counts = counts;
  }

  public PartitionInfo getInfo() {
    return info;
  }

  /** Combines the results of all partitions of a build. */
  public static ContentSummary summarizeContent(
      List<PartitionResult> results, @Nullable Manifest base) {
    return new ContentSummary(
        ValueDigests.computeTopRatio(results.stream().map(result -> result.values).toList()),
        base == null ? null : sumChanges(results, base));
  }

  private static @Nullable RowChanges sumChanges(List<PartitionResult> results, Manifest base) {
    long recordCount = 0;
    long commonCount = 0;
    long changedCount = 0;
    List<ValueDigests> baseValues = new ArrayList<>();
    for (PartitionResult result : results) {
      if (result.counts == null) {
        return null;
      }
      recordCount += result.info.recordCount();
      commonCount += result.counts.commonCount();
      changedCount += result.counts.changedCount();
      baseValues.add(result.counts.baseValues());
    }
    return new RowChanges(
        base.buildId(),
        recordCount - commonCount,
        base.getRecordCount() - commonCount,
        changedCount,
        ValueDigests.computeTopRatio(baseValues));
  }
}
