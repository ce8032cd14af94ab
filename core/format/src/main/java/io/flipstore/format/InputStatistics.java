package io.flipstore.format;

import java.util.List;
import java.util.Map;

/**
 * What the builder saw in the columns of its input.
 *
 * @param keyFormCounts as {@link ColumnStatistics#formCounts}, for the key
 * @param values one entry per value column, or none if the builder collected none
 */
public record InputStatistics(Map<String, Long> keyFormCounts, List<ColumnStatistics> values) {
  public static final InputStatistics NONE = new InputStatistics(Map.of(), List.of());

  public InputStatistics {
    keyFormCounts = Map.copyOf(keyFormCounts);
    values = List.copyOf(values);
  }
}
