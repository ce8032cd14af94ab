package io.flipstore.cli.build;

import io.flipstore.builder.BuildDiff;
import io.flipstore.cli.EnumNames;
import io.flipstore.protocol.PrintableText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text output of {@code diff}. */
final class DiffFormatter {
  private DiffFormatter() {}

  static String formatDiff(BuildDiff diff) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Build %s of %s against %s".formatted(diff.buildId(), diff.table(), diff.againstBuildId())
            + (diff.isEstimate()
                ? String.format(Locale.ROOT, ", estimated from %,d keys", diff.comparedKeyCount())
                : ""));
    lines.add(String.format(Locale.ROOT, "Added     %,d", diff.addedCount()));
    lines.add(String.format(Locale.ROOT, "Removed   %,d", diff.removedCount()));
    lines.add(String.format(Locale.ROOT, "Changed   %,d", diff.changedCount()));
    for (BuildDiff.ColumnChange column : diff.columns()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  %s: %,d (%.2f%% of the common keys)",
              column.name(),
              column.changedCount(),
              100 * column.changedRatio()));
    }
    lines.add(String.format(Locale.ROOT, "Unchanged %,d", diff.unchangedCount()));
    for (BuildDiff.Example example : diff.examples()) {
      lines.add("");
      lines.add(
          EnumNames.formatName(example.change())
              + " "
              + formatExcerpt(example.key())
              + (example.changedColumns().isEmpty()
                  ? ""
                  : " (" + String.join(", ", example.changedColumns()) + ")"));
      addValue(lines, "  - ", example.oldValue());
      addValue(lines, "  + ", example.newValue());
    }
    return lines.stream().map(PrintableText::escapeControls).collect(Collectors.joining("\n"));
  }

  private static void addValue(
      List<String> lines, String prefix, BuildDiff.@Nullable Excerpt value) {
    if (value != null) {
      lines.add(prefix + formatExcerpt(value));
    }
  }

  private static String formatExcerpt(BuildDiff.Excerpt excerpt) {
    return (excerpt.isBase64() ? "(base64) " : "")
        + excerpt.text()
        + (excerpt.isTruncated() ? "..." : "");
  }
}
