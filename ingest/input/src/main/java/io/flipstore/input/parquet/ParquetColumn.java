package io.flipstore.input.parquet;

import dev.hardwood.Validity;
import dev.hardwood.reader.BinaryValues;
import io.flipstore.input.row.Field;

/** The values of a column, or of a field nested in it, in one batch of rows. Immutable. */
@FunctionalInterface
interface ParquetColumn {
  int CACHE_LINE_BYTES = 64;

  /** {@code index} counts rows or, inside a list or map, the elements of all rows. */
  void copyValue(int index, Field target);

  /**
   * Loads the range into the cache, because a wide row has more arrays than the processor's
   * prefetcher follows. The caller stores the result, so that the compiler keeps the loads.
   */
  default int prefetchValues(int start, int end) {
    return 0;
  }

  record TextColumn(BinaryValues values, Validity validity) implements ParquetColumn {
    @Override
    public void copyValue(int index, Field target) {
      target.setText(values.buffer(index), values.start(index), values.length(index));
    }

    @Override
    public int prefetchValues(int start, int end) {
      int sum = 0;
      for (int index = start; index < end; index += CACHE_LINE_BYTES / Integer.BYTES) {
        sum += validity.isNull(index) ? 0 : values.buffer(index).length + values.length(index);
      }
      return sum;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Columns are never compared for equality.
  record LongColumn(long[] values) implements ParquetColumn {
    @Override
    public void copyValue(int index, Field target) {
      target.setLong(values[index]);
    }

    @Override
    public int prefetchValues(int start, int end) {
      int sum = 0;
      for (int index = start; index < end; index += CACHE_LINE_BYTES / Long.BYTES) {
        sum += (int) values[index];
      }
      return sum;
    }
  }

  record NullableColumn(ParquetColumn values, Validity validity) implements ParquetColumn {
    @Override
    public void copyValue(int index, Field target) {
      if (validity.isNull(index)) {
        target.setNull();
      } else {
        values.copyValue(index, target);
      }
    }

    @Override
    public int prefetchValues(int start, int end) {
      return values.prefetchValues(start, end);
    }
  }
}
