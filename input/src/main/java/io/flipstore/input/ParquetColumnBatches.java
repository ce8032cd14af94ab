package io.flipstore.input;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.Validity;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.ParquetDecoder.Batch;
import io.flipstore.input.ParquetDecoder.Column;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads flat columns as arrays. Strings, bytes and integers need no allocation per row. */
record ParquetColumnBatches(ColumnReaders readers, List<SchemaNode> schemas)
    implements ParquetDecoder.BatchReader {
  static boolean isFlat(SchemaNode schema) {
    return schema instanceof PrimitiveNode && schema.maxRepetitionLevel() == 0;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!readers.nextBatch()) {
      return null;
    }
    return new Batch(readers.getRecordCount(), schemas.stream().map(this::captureColumn).toList());
  }

  @Override
  public void close() {
    readers.close();
  }

  private Column captureColumn(SchemaNode schema) {
    ColumnReader reader = readers.getColumnReader(schema.name());
    Column values = captureValues(reader, (PrimitiveNode) schema);
    Validity validity = reader.getLeafValidity();
    if (!validity.hasNulls()) {
      return values;
    }
    return (row, target) -> {
      if (validity.isNull(row)) {
        target.setNull();
      } else {
        values.copyValue(row, target);
      }
    };
  }

  private static Column captureValues(ColumnReader reader, PrimitiveNode schema) {
    return switch (schema.type()) {
      case BOOLEAN -> {
        boolean[] values = reader.getBooleans();
        yield convertValues(schema, row -> values[row]);
      }
      case FLOAT -> {
        float[] values = reader.getFloats();
        yield convertValues(schema, row -> values[row]);
      }
      case DOUBLE -> {
        double[] values = reader.getDoubles();
        yield convertValues(schema, row -> values[row]);
      }
      case INT32 -> {
        int[] values = reader.getInts();
        yield ParquetValues.isSignedInteger(schema)
            ? (row, target) -> target.setLong(values[row])
            : convertValues(schema, row -> values[row]);
      }
      case INT64 -> {
        long[] values = reader.getLongs();
        yield ParquetValues.isSignedInteger(schema)
            ? (row, target) -> target.setLong(values[row])
            : convertValues(schema, row -> values[row]);
      }
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          captureBytes(reader.getBinaryValues(), reader.getBinaryOffsets(), schema);
    };
  }

  private static Column captureBytes(byte[] bytes, int[] offsets, PrimitiveNode schema) {
    if (ParquetValues.isText(schema)) {
      return (row, target) -> target.setText(bytes, offsets[row], offsets[row + 1] - offsets[row]);
    }
    if (schema.logicalType() == null && schema.type() != PhysicalType.INT96) {
      return (row, target) ->
          target.setBinary(bytes, offsets[row], offsets[row + 1] - offsets[row]);
    }
    return convertValues(schema, row -> Arrays.copyOfRange(bytes, offsets[row], offsets[row + 1]));
  }

  private static Column convertValues(PrimitiveNode schema, IntFunction<Object> physicalValues) {
    return (row, target) ->
        target.setObject(ParquetValues.convertValue(physicalValues.apply(row), schema));
  }
}
