package io.flipstore.input.avro;

import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.ColumnType.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** Converts the schema of one Avro column to its type. */
final class AvroTypes {
  // Named records can refer to each other, so a short schema can describe an unbounded tree.
  private static final int MAX_RECORD_COUNT = 1_000;

  private final Set<String> enclosingRecords = new HashSet<>();
  private int recordCount;

  private AvroTypes() {}

  static ColumnType getType(Schema schema) {
    return new AvroTypes().convertSchema(schema);
  }

  private ColumnType convertSchema(Schema schema) {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return ColumnType.ofDecimal(decimal.getScale());
    }
    return switch (schema.getLogicalType() == null ? "" : schema.getLogicalType().getName()) {
      case "uuid" -> ColumnType.of(Kind.STRING);
      case "big-decimal" -> ColumnType.of(Kind.FLOATING_POINT);
      case "date" -> ColumnType.of(Kind.DATE);
      case "time-millis", "time-micros" -> ColumnType.of(Kind.TIME);
      case "timestamp-millis", "timestamp-micros", "timestamp-nanos" ->
          ColumnType.of(Kind.TIMESTAMP);
      case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" ->
          ColumnType.of(Kind.LOCAL_TIMESTAMP);
      default -> convertPhysicalType(schema);
    };
  }

  private ColumnType convertPhysicalType(Schema schema) {
    return switch (schema.getType()) {
      case NULL -> ColumnType.UNKNOWN;
      case STRING, ENUM -> ColumnType.of(Kind.STRING);
      case BYTES, FIXED -> ColumnType.of(Kind.BINARY);
      case BOOLEAN -> ColumnType.of(Kind.BOOLEAN);
      case INT, LONG -> ColumnType.of(Kind.INTEGER);
      case FLOAT, DOUBLE -> ColumnType.of(Kind.FLOATING_POINT);
      case ARRAY -> ColumnType.ofList(convertSchema(schema.getElementType()));
      case MAP ->
          ColumnType.ofMap(ColumnType.of(Kind.STRING), convertSchema(schema.getValueType()));
      case RECORD -> convertRecord(schema);
      case UNION -> convertUnion(schema);
    };
  }

  private ColumnType convertRecord(Schema schema) {
    Map<String, ColumnType> members = new HashMap<>();
    if (++recordCount <= MAX_RECORD_COUNT && enclosingRecords.add(schema.getFullName())) {
      for (Schema.Field member : schema.getFields()) {
        members.put(member.name(), convertSchema(member.schema()));
      }
      enclosingRecords.remove(schema.getFullName());
    }
    return ColumnType.ofStruct(members);
  }

  private ColumnType convertUnion(Schema schema) {
    ColumnType type = ColumnType.UNKNOWN;
    for (Schema branch : schema.getTypes()) {
      type =
          Objects.requireNonNullElse(
              type.mergeWith(convertSchema(branch)), ColumnType.of(Kind.MIXED));
    }
    return type;
  }
}
