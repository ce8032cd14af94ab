package io.flipstore.lakehouse.iceberg;

import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.ColumnType.Kind;
import io.flipstore.input.table.TableColumn;
import io.flipstore.input.table.TableSchema;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Converts Iceberg's schemas and constants.
 *
 * @param nameMapping the names of the fields in files without ids, as in a migrated Hive table
 */
record IcebergSchemas(NameMapping nameMapping) {
  TableSchema convertSchema(Schema schema) {
    return new TableSchema(convertFields(schema.asStruct()), /* isMatchedById= */ true);
  }

  /** Converts a partition value or a default from Iceberg's internal representation. */
  static @Nullable Object convertConstant(Type type, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (type) {
      case Types.StringType _ -> value.toString();
      case Types.DoubleType _ -> ((Number) value).doubleValue();
      case Types.DateType _ -> DateTimeUtil.dateFromDays((Integer) value);
      case Types.TimeType _ -> DateTimeUtil.timeFromMicros((Long) value);
      case Types.TimestampType timestamp ->
          addZone(DateTimeUtil.timestampFromMicros((Long) value), timestamp.shouldAdjustToUTC());
      case Types.TimestampNanoType timestamp ->
          addZone(DateTimeUtil.timestampFromNanos((Long) value), timestamp.shouldAdjustToUTC());
      default -> value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : value;
    };
  }

  private static Object addZone(LocalDateTime time, boolean isInstant) {
    return isInstant ? time.toInstant(ZoneOffset.UTC) : time;
  }

  private List<TableColumn> convertFields(Types.StructType struct) {
    return struct.fields().stream()
        .map(field -> {
          MappedField mapped = nameMapping.find(field.fieldId());
          return new TableColumn(
              field.name(),
              field.fieldId(),
              mapped == null ? List.of() : List.copyOf(mapped.names()),
              convertType(field.type()),
              convertConstant(field.type(), field.initialDefault()));
        })
        .toList();
  }

  private TableColumn.Type convertType(Type type) {
    return switch (type) {
      case Types.StringType _ -> createPrimitive(Kind.STRING);
      case Types.BinaryType _, Types.FixedType _ -> createPrimitive(Kind.BINARY);
      case Types.BooleanType _ -> createPrimitive(Kind.BOOLEAN);
      case Types.IntegerType _, Types.LongType _ -> createPrimitive(Kind.INTEGER);
      case Types.FloatType _ -> createPrimitive(Kind.FLOATING_POINT);
      case Types.DoubleType _ -> new TableColumn.DoubleType();
      case Types.DecimalType decimal ->
          new TableColumn.PrimitiveType(ColumnType.ofDecimal(decimal.scale()));
      case Types.DateType _ -> createPrimitive(Kind.DATE);
      case Types.TimeType _ -> createPrimitive(Kind.TIME);
      case Types.TimestampType timestamp -> createTimestamp(timestamp.shouldAdjustToUTC());
      case Types.TimestampNanoType timestamp -> createTimestamp(timestamp.shouldAdjustToUTC());
      case Types.UUIDType _ -> new TableColumn.UuidType();
      case Types.UnknownType _ -> createPrimitive(Kind.UNKNOWN);
      case Types.ListType list -> new TableColumn.ListType(convertType(list.elementType()));
      case Types.MapType map ->
          new TableColumn.MapType(convertType(map.keyType()), convertType(map.valueType()));
      case Types.StructType struct -> new TableColumn.StructType(convertFields(struct));
      default -> new TableColumn.UnsupportedType(type.toString());
    };
  }

  private static TableColumn.Type createTimestamp(boolean isInstant) {
    return createPrimitive(isInstant ? Kind.TIMESTAMP : Kind.LOCAL_TIMESTAMP);
  }

  private static TableColumn.Type createPrimitive(Kind kind) {
    return new TableColumn.PrimitiveType(ColumnType.of(kind));
  }
}
