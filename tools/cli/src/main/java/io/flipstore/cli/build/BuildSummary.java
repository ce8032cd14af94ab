package io.flipstore.cli.build;

import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.format.InputSnapshot;
import io.flipstore.format.Manifest;
import io.flipstore.format.RowChanges;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.PrintableText;
import io.flipstore.runtime.ByteSize;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code build}.
 *
 * @param savedBytes what patches save of the download of one copy
 * @param changes null without a readable base
 */
public record BuildSummary(
    String table,
    BuildId buildId,
    long recordCount,
    long sizeBytes,
    long savedBytes,
    @Nullable ChangeCounts changes,
    int partitionCount,
    String keyColumn,
    List<String> valueColumns,
    @Nullable InputSnapshot inputSnapshot) {

  public static BuildSummary of(Manifest manifest) {
    RowChanges rows = manifest.content().changes();
    return new BuildSummary(
        manifest.table(),
        manifest.buildId(),
        manifest.getRecordCount(),
        manifest.getSizeBytes(),
        manifest.getSavedBytes(),
        rows == null
            ? null
            : new ChangeCounts(
                rows.againstBuildId(), rows.addedCount(), rows.removedCount(), rows.changedCount()),
        manifest.getPartitionCount(),
        manifest.keyColumn(),
        manifest.valueColumns(),
        manifest.statistics().snapshot());
  }

  /** Names the columns, so that a wrong default is noticed. */
  public String formatText() {
    return formatBuild()
        + (changes == null ? "" : "\nKeys: " + ChangeFormatter.formatCounts(changes));
  }

  private String formatBuild() {
    return String.format(
        Locale.ROOT,
        "Built %s: build_id %s (records: %,d; size: %s; %spartitions: %d; key: %s; value: %s)%s",
        table,
        buildId,
        recordCount,
        ByteSize.format(sizeBytes),
        savedBytes == 0 ? "" : "patches save " + formatSavings(savedBytes, sizeBytes) + "; ",
        partitionCount,
        PrintableText.escapeControls(keyColumn),
        PrintableText.escapeControls(String.join(", ", valueColumns)),
        inputSnapshot == null
            ? ""
            : " from " + PrintableText.escapeControls(inputSnapshot.formatText()));
  }

  /** Returns a text such as "9.4 GB (94%)". */
  public static String formatSavings(long savedBytes, long sizeBytes) {
    return ByteSize.format(savedBytes) + " (" + savedBytes * 100 / sizeBytes + "%)";
  }
}
