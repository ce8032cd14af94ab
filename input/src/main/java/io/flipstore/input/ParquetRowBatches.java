package io.flipstore.input;

import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode;
import io.flipstore.input.ParquetDecoder.Batch;
import io.flipstore.input.ParquetDecoder.Column;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads rows with nested columns, and copies them out of the row reader's reused buffers. */
record ParquetRowBatches(RowReader reader, List<SchemaNode> schemas, int batchRowCount)
    implements ParquetDecoder.BatchReader {
  @Override
  public @Nullable Batch readBatch() {
    @Nullable Object[][] values = new Object[schemas.size()][batchRowCount];
    int rowCount = 0;
    for (; rowCount < batchRowCount && reader.hasNext(); rowCount++) {
      reader.next();
      for (int column = 0; column < values.length; column++) {
        values[column][rowCount] = ParquetValues.readMember(reader, schemas.get(column));
      }
    }
    List<Column> columns =
        Stream.of(values)
            .<Column>map(column -> (row, target) -> target.setObject(column[row]))
            .toList();
    return rowCount == 0 ? null : new Batch(rowCount, columns);
  }

  @Override
  public void close() {
    reader.close();
  }
}
