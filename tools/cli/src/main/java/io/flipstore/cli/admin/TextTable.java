package io.flipstore.cli.admin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rows of text in left-aligned columns. */
final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  TextTable(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  /** Adds one cell per column. A null cell is empty. */
  void addRow(@Nullable Object... cells) {
    List<String> row = Arrays.stream(cells).map(cell -> Objects.toString(cell, "")).toList();
    Arrays.setAll(columnWidths, index -> Math.max(columnWidths[index], row.get(index).length()));
    rows.add(row);
  }

  @Override
  public String toString() {
    return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
  }

  private String formatRow(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int index = 0; index < columnWidths.length; index++) {
      String cell = row.get(index);
      line.append(cell).repeat(' ', columnWidths[index] - cell.length() + COLUMN_GAP);
    }
    return line.toString().stripTrailing();
  }
}
