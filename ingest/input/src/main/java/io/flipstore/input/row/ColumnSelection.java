package io.flipstore.input.row;

import io.flipstore.input.InputException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key and value columns of a build, by name.
 *
 * @param isExhaustive whether the values are "all other columns", so that another column is an
 *     error
 */
public record ColumnSelection(String keyColumn, List<String> valueColumns, boolean isExhaustive) {
  private static final String DEFAULT_KEY = "key";
  private static final String DEFAULT_VALUE = "value";

  /**
   * Applies the defaults: the key is the column named "key", else the first; the value is the
   * column named "value", else all the others.
   */
  public static ColumnSelection selectColumns(
      Header header, @Nullable String requestedKey, List<String> requestedValues)
      throws InputException {
    String key = requestedKey;
    if (key == null) {
      key =
          header.hasColumn(DEFAULT_KEY) || header.columnNames().isEmpty()
              ? DEFAULT_KEY
              : header.columnNames().get(0);
    }
    int keyIndex = header.getColumnIndex(key);
    if (!requestedValues.isEmpty()) {
      return new ColumnSelection(key, requestedValues.stream().distinct().toList(), false);
    }
    if (header.hasColumn(DEFAULT_VALUE) && header.getColumnIndex(DEFAULT_VALUE) != keyIndex) {
      return new ColumnSelection(key, List.of(DEFAULT_VALUE), false);
    }
    List<String> otherColumns = new ArrayList<>(header.columnNames());
    otherColumns.remove(keyIndex);
    return new ColumnSelection(key, List.copyOf(otherColumns), true);
  }

  /** Finds the selected columns in {@code header}, which may have them in any order. */
  public ColumnMapping mapColumns(Header header) throws InputException {
    int keyIndex = header.getColumnIndex(keyColumn);
    List<Integer> valueIndexes = new ArrayList<>();
    for (String column : valueColumns) {
      valueIndexes.add(header.getColumnIndex(column));
    }
    for (int index = 0; isExhaustive && index < header.columnNames().size(); index++) {
      if (index != keyIndex && !valueIndexes.contains(index)) {
        throw header.createError(describeExtraColumn(header.columnNames().get(index)));
      }
    }
    return new ColumnMapping(
        header.columnNames(), keyIndex, List.copyOf(valueIndexes), valueColumns, isExhaustive);
  }

  public static String describeExtraColumn(String name) {
    return "column "
        + Header.quoteName(name)
        + " does not occur at the start of the input; list the value columns with --value";
  }
}
