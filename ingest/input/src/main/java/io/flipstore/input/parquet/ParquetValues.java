package io.flipstore.input.parquet;

import dev.hardwood.internal.conversion.LogicalTypeConverter;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.decoder.FileCalendar;
import java.math.BigInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads Parquet's primitive values. Strings, bytes and integers need no allocation per value. */
final class ParquetValues {
  private final FileCalendar calendar;
  private final @Nullable ZeroPadding zeroPadding;

  ParquetValues(FileCalendar calendar, @Nullable ZeroPadding zeroPadding) {
    this.zeroPadding = zeroPadding;
    this.calendar = calendar;
  }

  /** Returns the values of the current batch of {@code reader}, without regard to nulls. */
  ParquetColumn captureValues(ColumnReader reader, PrimitiveNode schema) {
    return switch (schema.type()) {
      case BOOLEAN -> {
        boolean[] values = reader.getBooleans();
        yield schema.logicalType() == null
            ? (index, target) -> target.setBoolean(values[index])
            : convertValues(schema, index -> values[index]);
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
            ? new ParquetColumn.LongColumn(values)
            : convertValues(schema, index -> values[index]);
      }
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          isText(schema.logicalType())
                  && reader.getColumnSchema().type() == PhysicalType.FIXED_LEN_BYTE_ARRAY
              ? capturePaddedText(reader.getBinaryValues())
              : captureBytes(reader, schema);
    };
  }

  /** fastparquet pads text with zero bytes to the column's length, and its reader removes them. */
  private static ParquetColumn capturePaddedText(BinaryValues values) {
    return (index, target) -> {
      byte[] buffer = values.buffer(index);
      int start = values.start(index);
      target.setText(
          buffer, start, ZeroPadding.getUnpaddedLength(buffer, start, values.length(index)));
    };
  }

  private ParquetColumn capturePaddedBytes(BinaryValues values, PrimitiveNode schema) {
    return (index, target) -> {
      byte[] buffer = values.buffer(index);
      int start = values.start(index);
      target.setBinary(
          buffer,
          start,
          ZeroPadding.getStoredLength(
              zeroPadding, schema.name(), buffer, start, values.length(index)));
    };
  }

  private ParquetColumn captureBytes(ColumnReader reader, PrimitiveNode schema) {
    BinaryValues values = reader.getBinaryValues();
    if (isText(schema.logicalType())) {
      return new ParquetColumn.TextColumn(values, reader.getLeafValidity());
    }
    if (schema.logicalType() == null
        && schema.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY
        && zeroPadding != ZeroPadding.KEEP) {
      return capturePaddedBytes(values, schema);
    }
    if (schema.logicalType() == null && schema.type() != PhysicalType.INT96) {
      return (index, target) ->
          target.setBinary(values.buffer(index), values.start(index), values.length(index));
    }
    return convertValues(schema, values::getBinary);
  }

  private ParquetColumn convertValues(PrimitiveNode schema, IntFunction<Object> physicalValues) {
    return (index, target) ->
        target.setObject(convertPrimitive(physicalValues.apply(index), schema));
  }

  static boolean isText(@Nullable LogicalType type) {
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
    return calendar.convertValue(convertLogicalValue(value, schema.logicalType()));
  }

  private static Object convertLogicalValue(Object value, @Nullable LogicalType type) {
    if (type instanceof LogicalType.DecimalType decimal) {
      return value instanceof byte[] bytes
          ? LogicalTypeConverter.bytesToDecimal(bytes, decimal.scale())
          : LogicalTypeConverter.longToDecimal(((Number) value).longValue(), decimal.scale());
    }
    if (type instanceof LogicalType.DateType) {
      return LogicalTypeConverter.intToDate((Integer) value);
    }
    if (type instanceof LogicalType.TimeType time) {
      return LogicalTypeConverter.longToTime(((Number) value).longValue(), time.unit());
    }
    if (type instanceof LogicalType.TimestampType timestamp) {
      if (!(value instanceof Long count)) {
        throw new IllegalArgumentException("a timestamp of 12 bytes is not supported");
      }
      return timestamp.isAdjustedToUTC()
          ? LogicalTypeConverter.longToTimestamp(count, timestamp.unit())
          : LogicalTypeConverter.longToLocalTimestamp(count, timestamp.unit());
    }
    if (type instanceof LogicalType.UuidType) {
      return LogicalTypeConverter.bytesToUuid((byte[]) value);
    }
    if (type instanceof LogicalType.Float16Type) {
      return LogicalTypeConverter.bytesToFloat16((byte[]) value);
    }
    if (type instanceof LogicalType.IntervalType || type instanceof LogicalType.NullType) {
      throw new IllegalArgumentException("a value of type " + type + " is not supported");
    }
    return value;
  }
}
