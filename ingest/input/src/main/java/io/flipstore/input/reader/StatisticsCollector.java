package io.flipstore.input.reader;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.InputException;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowStatistics;
import java.io.Serializable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Merges the column types and statistics of all files of one pass. Thread-safe. */
final class StatisticsCollector implements Serializable {
  private static final long serialVersionUID = 1L;

  /** One selected column, with the first file in which it has each of its types. */
  private static final class Column implements Serializable {
    private static final long serialVersionUID = 1L;
    final String name;
    final Map<ColumnType, String> fileNamesByType = new LinkedHashMap<>();
    ColumnType mergedType = ColumnType.UNKNOWN;

    Column(String name) {
      this.name = name;
    }

    void addTypes(Column other) throws InputException {
      for (Map.Entry<ColumnType, String> entry : other.fileNamesByType.entrySet()) {
        addType(entry.getKey(), entry.getValue());
      }
    }

    void addType(ColumnType type, String fileName) throws InputException {
      ColumnType merged = mergedType.mergeWith(type);
      if (merged == null) {
        Map.Entry<ColumnType, String> conflict =
            fileNamesByType.entrySet().stream()
                .filter(entry -> entry.getKey().mergeWith(type) == null)
                .findFirst()
                .orElseThrow();
        throw new InputException(
            "Column "
                + Header.quoteName(name)
                + " has type "
                + conflict.getKey()
                + " in "
                + conflict.getValue()
                + ", but type "
                + type
                + " in "
                + fileName
                + ". Rewrite the files with one type");
      }
      mergedType = merged;
      fileNamesByType.putIfAbsent(type, fileName);
    }
  }

  private final List<Column> keys;
  private final List<Column> values;
  private final RowStatistics totals;
  private @Nullable String lastFileName;

  StatisticsCollector(ColumnSelection selection) {
    keys = selection.key().getColumns().stream().map(Column::new).toList();
    values = selection.valueColumns().stream().map(Column::new).toList();
    totals = new RowStatistics(values.size());
  }

  /** Adds a file after its last row, and fails if its types conflict with another file's. */
  synchronized void addFile(String fileName, FileColumns columns) throws InputException {
    lastFileName = fileName;
    List<Optional<ColumnType>> types = columns.getTypes();
    RowStatistics statistics = columns.getStatistics();
    totals.addStatistics(statistics);
    // A key from a text file is stored as written, whether or not it is in quotes.
    for (int index = 0; index < keys.size(); index++) {
      keys.get(index)
          .addType(
              types
                  .get(index)
                  .filter(type -> statistics.hasRows() && !type.isInferred())
                  .orElse(ColumnType.UNKNOWN),
              fileName);
    }
    for (int index = 0; index < values.size(); index++) {
      Optional<ColumnType> type = types.get(keys.size() + index);
      if (type.isPresent()) {
        values.get(index).addType(statistics.getEffectiveType(index, type.get()), fileName);
      }
    }
  }

  /** Adds the files of {@code other}, which no thread may be changing. */
  synchronized void addFiles(StatisticsCollector other) throws InputException {
    lastFileName = other.lastFileName != null ? other.lastFileName : lastFileName;
    totals.addStatistics(other.totals);
    for (int index = 0; index < keys.size(); index++) {
      keys.get(index).addTypes(other.keys.get(index));
    }
    for (int index = 0; index < values.size(); index++) {
      values.get(index).addTypes(other.values.get(index));
    }
  }

  synchronized void checkColumnsPresent() throws InputException {
    for (Column column : values) {
      if (lastFileName != null && column.fileNamesByType.isEmpty()) {
        throw new InputException(
            lastFileName
                + ": column "
                + Header.quoteName(column.name)
                + " is missing from every row of the input");
      }
    }
  }

  synchronized InputStatistics getStatistics() {
    return totals.createSummary(
        values.stream().map(column -> column.name).toList(),
        values.stream().map(column -> column.mergedType).toList());
  }
}
