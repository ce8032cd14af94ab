package io.flipstore.lakehouse.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.delta.kernel.internal.util.ColumnMapping;
import io.delta.kernel.internal.util.ColumnMapping.ColumnMappingMode;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BinaryType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.ByteType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DateType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.FloatType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.ShortType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.ColumnType.Kind;
import io.flipstore.input.table.TableColumn;
import io.flipstore.input.table.TableSchema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts Delta Lake's schemas and partition values. */
final class DeltaSchemas {
  private final ColumnMappingMode mode;
  private int nextId;

  private DeltaSchemas(ColumnMappingMode mode) {
    this.mode = mode;
  }

  static TableSchema convertSchema(StructType schema, ColumnMappingMode mode) {
    return new TableSchema(
        new DeltaSchemas(mode).convertFields(schema), mode == ColumnMappingMode.ID);
  }

  static String getPhysicalName(StructField field, ColumnMappingMode mode) {
    return mode == ColumnMappingMode.NONE ? field.getName() : ColumnMapping.getPhysicalName(field);
  }

  /**
   * Parses a value as the protocol's "Partition Value Serialization" defines it. Kernel's parser
   * passes dates through the JVM's time zone and the Julian calendar, and fails on an empty text.
   */
  static @Nullable Object parsePartitionValue(DataType type, @Nullable String text) {
    if (text == null || text.isEmpty()) {
      return null;
    }
    return switch (type) {
      case StringType _ -> text;
      case BinaryType _ -> text.getBytes(UTF_8);
      case BooleanType _ -> Boolean.valueOf(text);
      case ByteType _, ShortType _, IntegerType _, LongType _ -> Long.valueOf(text);
      case FloatType _ -> Float.valueOf(text);
      case DoubleType _ -> Double.valueOf(text);
      case DecimalType decimal -> new BigDecimal(text).setScale(decimal.getScale());
      case DateType _ -> LocalDate.parse(text);
      case TimestampNTZType _ -> parseLocalTimestamp(text);
      case TimestampType _ ->
          text.contains("T")
              ? Instant.parse(text)
              : parseLocalTimestamp(text).toInstant(ZoneOffset.UTC);
      default -> throw new IllegalArgumentException("a partition column has the type " + type);
    };
  }

  /** A column that was widened from a date keeps its old partition values. */
  private static LocalDateTime parseLocalTimestamp(String text) {
    return text.contains(":")
        ? LocalDateTime.parse(text.replace(' ', 'T'))
        : LocalDate.parse(text).atStartOfDay();
  }

  private List<TableColumn> convertFields(StructType struct) {
    List<TableColumn> columns = new ArrayList<>();
    for (StructField field : struct.fields()) {
      boolean isMatchedById = mode == ColumnMappingMode.ID;
      columns.add(
          new TableColumn(
              field.getName(),
              isMatchedById ? ColumnMapping.getColumnId(field) : nextId++,
              isMatchedById ? List.of() : List.of(getPhysicalName(field, mode)),
              convertType(field.getDataType()),
              /* defaultValue= */ null));
    }
    return columns;
  }

  private TableColumn.Type convertType(DataType type) {
    return switch (type) {
      case StringType _ -> createPrimitive(Kind.STRING);
      case BinaryType _ -> createPrimitive(Kind.BINARY);
      case BooleanType _ -> createPrimitive(Kind.BOOLEAN);
      case ByteType _, ShortType _, IntegerType _, LongType _ -> createPrimitive(Kind.INTEGER);
      case FloatType _ -> createPrimitive(Kind.FLOATING_POINT);
      case DoubleType _ -> new TableColumn.DoubleType();
      case DecimalType decimal ->
          new TableColumn.PrimitiveType(ColumnType.ofDecimal(decimal.getScale()));
      case DateType _ -> createPrimitive(Kind.DATE);
      case TimestampType _ -> createPrimitive(Kind.TIMESTAMP);
      case TimestampNTZType _ -> createPrimitive(Kind.LOCAL_TIMESTAMP);
      case ArrayType array -> new TableColumn.ListType(convertType(array.getElementType()));
      case MapType map ->
          new TableColumn.MapType(convertType(map.getKeyType()), convertType(map.getValueType()));
      case StructType struct -> new TableColumn.StructType(convertFields(struct));
      default -> new TableColumn.UnsupportedType(type.toString());
    };
  }

  private static TableColumn.Type createPrimitive(Kind kind) {
    return new TableColumn.PrimitiveType(ColumnType.of(kind));
  }
}
