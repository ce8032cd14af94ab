package io.flipstore.input.row;

import io.flipstore.format.ColumnStatistics;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Counts rows, and the nulls of each value column. Not thread-safe. */
public final class NullCounts implements Serializable {
  private static final long serialVersionUID = 1L;

  private final long[] nullCounts;
  private long rowCount;

  public NullCounts(int valueColumnCount) {
    nullCounts = new long[valueColumnCount];
  }

  void addRow(Field[] values, boolean isEmptyNull) {
    rowCount++;
    for (int index = 0; index < values.length; index++) {
      if (values[index].length == 0 && (isEmptyNull || values[index].type == Field.Type.NULL)) {
        nullCounts[index]++;
      }
    }
  }

  public void addCounts(NullCounts other) {
    rowCount += other.rowCount;
    Arrays.setAll(nullCounts, index -> nullCounts[index] + other.nullCounts[index]);
  }

  /** Combines the counts with the {@code names} and {@code types} of the value columns. */
  public List<ColumnStatistics> createStatistics(List<String> names, List<ColumnType> types) {
    return IntStream.range(0, nullCounts.length)
        .mapToObj(index ->
            new ColumnStatistics(
                names.get(index), types.get(index).toString(), nullCounts[index], rowCount))
        .toList();
  }
}
