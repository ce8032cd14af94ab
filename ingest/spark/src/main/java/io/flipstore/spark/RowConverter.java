package io.flipstore.spark;

import io.flipstore.input.RecordSink;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;
import java.io.Serializable;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Encodes Spark rows with the file readers' encoder. Each task deserializes its own instance. */
final class RowConverter implements Serializable {
  private static final long serialVersionUID = 1L;

  private final ColumnMapping mapping;
  private final int[] columns;
  private final ValueReader[] readers;
  private transient @Nullable RowEncoder encoder;

  RowConverter(ColumnMapping mapping, StructType schema) {
    this.mapping = mapping;
    columns = mapping.getSelectedIndexes().stream().mapToInt(Integer::intValue).toArray();
    readers =
        IntStream.of(columns)
            .mapToObj(column -> ValueReader.create(schema.fields()[column].dataType()))
            .toArray(ValueReader[]::new);
  }

  RowEncoder getEncoder() {
    if (encoder == null) {
      encoder = new RowEncoder(mapping);
    }
    return encoder;
  }

  /** See {@link RowEncoder#emitRow}. */
  @Nullable String emitRow(InternalRow row, RecordSink sink) throws IOException {
    for (int index = 0; index < columns.length; index++) {
      getEncoder()
          .getField(columns[index])
          .setObject(readers[index].readNullable(row, columns[index]));
    }
    return getEncoder().emitRow(sink, 0);
  }
}
