package io.flipstore.input.parquet;

import io.flipstore.input.row.Field;

/** The values of a column, or of a field nested in it, in one batch of rows. Immutable. */
@FunctionalInterface
interface ParquetColumn {
  /** {@code index} counts rows or, inside a list or map, the elements of all rows. */
  void copyValue(int index, Field target);
}
