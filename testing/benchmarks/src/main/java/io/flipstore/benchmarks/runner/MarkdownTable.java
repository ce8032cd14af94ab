package io.flipstore.benchmarks.runner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** Builds a Markdown table. A cell that is a collection stands for its elements. */
final class MarkdownTable {
  private final List<List<String>> rows = new ArrayList<>();

  MarkdownTable(Object... titles) {
    addRow(titles);
    addRow(Collections.nCopies(rows.getFirst().size(), "---"));
  }

  void addRow(Object... cells) {
    rows.add(Commands.flattenArguments(List.of(cells)).toList());
  }

  @Override
  public String toString() {
    return rows.stream()
        .map(row -> "| " + String.join(" | ", row) + " |")
        .collect(Collectors.joining("\n"));
  }
}
