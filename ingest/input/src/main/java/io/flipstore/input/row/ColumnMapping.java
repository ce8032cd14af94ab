package io.flipstore.input.row;

import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/**
 * The indexes of the selected columns in one file.
 *
 * @param keyIndexes the column of each part of {@code key}
 * @param valueNames the member names in the stored JSON object, parallel to {@code valueIndexes}
 * @param isExhaustive whether the values are "all other columns", so that another column is an
 *     error
 */
public record ColumnMapping(
    List<String> columnNames,
    KeySelection key,
    List<Integer> keyIndexes,
    List<Integer> valueIndexes,
    List<String> valueNames,
    boolean isExhaustive)
    implements Serializable {

  /** Returns the distinct indexes of the key and value columns in ascending order. */
  public List<Integer> getSelectedIndexes() {
    return Stream.concat(keyIndexes.stream(), valueIndexes.stream()).distinct().sorted().toList();
  }

  /** Returns the selected indexes that are columns of {@code header}, a prefix of all columns. */
  public List<Integer> getSelectedIndexes(Header header) {
    return getSelectedIndexes().stream()
        .filter(index -> index < header.getColumnNames().size())
        .toList();
  }
}
