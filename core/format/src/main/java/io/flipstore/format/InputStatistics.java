package io.flipstore.format;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the builder saw in the columns of its input.
 *
 * @param keyFormCounts as {@link ColumnStatistics#formCounts}, for the key. The forms of a joined
 *     key start with the number of their part, as in {@code 2.integer}
 * @param values one entry per value column, or none if the builder collected none
 * @param snapshot null unless the input was a Delta Lake or Iceberg table
 */
public record InputStatistics(
    Map<String, Long> keyFormCounts,
    List<ColumnStatistics> values,
    @Nullable InputSnapshot snapshot) {
  public static final InputStatistics NONE = new InputStatistics(Map.of(), List.of());

  public InputStatistics {
    keyFormCounts = Map.copyOf(keyFormCounts);
    values = List.copyOf(values);
  }

  public InputStatistics(Map<String, Long> keyFormCounts, List<ColumnStatistics> values) {
    this(keyFormCounts, values, null);
  }

  public InputStatistics withSnapshot(InputSnapshot inputSnapshot) {
    return new InputStatistics(keyFormCounts, values, inputSnapshot);
  }
}
