package io.flipstore.input;

import dev.hardwood.internal.conversion.LogicalTypeConverter;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Reads Parquet's primitive values. Strings, bytes and integers need no allocation per value. */
final class ParquetValues {
  private final FileCalendar calendar;

  ParquetValues(FileCalendar calendar) {
    this.calendar = calendar;
  }

  /** Returns the values of the current batch of {@code reader}, without regard to nulls. */
  ParquetColumn captureValues(ColumnReader reader, PrimitiveNode schema) {
    return switch (schema.type()) {
      case BOOLEAN -> {
        boolean[] values = reader.getBooleans();
        yield convertValues(schema, index -> values[index]);
      }
      case FLOAT -> {
        float[] values = reader.getFloats();
        yield convertValues(schema, index -> values[index]);
      }
      case DOUBLE -> {
        double[] values = reader.getDoubles();
        yield convertValues(schema, index -> values[index]);
      }
      case INT32 -> {
        int[] values = reader.getInts();
        yield isSignedInteger(schema)
            ? (index, target) -> target.setLong(values[index])
            : convertValues(schema, index -> values[index]);
      }
      case INT64 -> {
        long[] values = reader.getLongs();
        yield isSignedInteger(schema)
            ? (index, target) -> target.setLong(values[index])
            : convertValues(schema, index -> values[index]);
      }
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          captureBytes(reader.getBinaryValues(), reader.getBinaryOffsets(), schema);
    };
  }

  private ParquetColumn captureBytes(byte[] bytes, int[] offsets, PrimitiveNode schema) {
    if (isText(schema)) {
      return (index, target) ->
          target.setText(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }
    if (schema.logicalType() == null && schema.type() != PhysicalType.INT96) {
      return (index, target) ->
          target.setBinary(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }
    return convertValues(
        schema, index -> Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]));
  }

  private ParquetColumn convertValues(PrimitiveNode schema, IntFunction<Object> physicalValues) {
    return (index, target) ->
        target.setObject(convertPrimitive(physicalValues.apply(index), schema));
  }

  static boolean isText(PrimitiveNode schema) {
    LogicalType type = schema.logicalType();
    return type instanceof LogicalType.StringType
        || type instanceof LogicalType.EnumType
        || type instanceof LogicalType.JsonType;
  }

  /** Returns whether a column of type INT32 or INT64 needs no conversion. */
  private static boolean isSignedInteger(PrimitiveNode schema) {
    return schema.logicalType() == null
        || (schema.logicalType() instanceof LogicalType.IntType integer && integer.isSigned());
  }

  private Object convertPrimitive(Object value, PrimitiveNode schema) {
    if (schema.type() == PhysicalType.INT96) {
      return calendar.convertInt96(LogicalTypeConverter.int96ToInstant((byte[]) value));
    }
    if (schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned()) {
      return value instanceof Integer bits
          ? (Object) Integer.toUnsignedLong(bits)
          : new BigInteger(Long.toUnsignedString((Long) value));
    }
    return calendar.convertValue(
        LogicalTypeConverter.convert(value, schema.type(), schema.logicalType()));
  }
}
