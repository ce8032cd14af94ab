package io.flipstore.input.table;

import java.util.List;

/**
 * The columns of a table, and how to find them in its data files.
 *
 * @param isMatchedById whether a file with field ids is matched by them. Other files are matched by
 *     {@link TableColumn#storedNames}.
 */
public record TableSchema(List<TableColumn> columns, boolean isMatchedById) {
  public List<String> getColumnNames() {
    return columns.stream().map(TableColumn::name).toList();
  }
}
