package io.flipstore.input;

import dev.hardwood.internal.conversion.LogicalTypeConverter;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.Utf8Text;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts Parquet's physical values to the types of {@link Field#setObject}. */
final class ParquetValues {
  private ParquetValues() {}

  static boolean isText(PrimitiveNode schema) {
    LogicalType type = schema.logicalType();
    return type instanceof LogicalType.StringType
        || type instanceof LogicalType.EnumType
        || type instanceof LogicalType.JsonType;
  }

  /** Returns whether a column of type INT32 or INT64 needs no conversion. */
  static boolean isSignedInteger(PrimitiveNode schema) {
    return schema.logicalType() == null
        || (schema.logicalType() instanceof LogicalType.IntType integer && integer.isSigned());
  }

  static @Nullable Object readMember(StructAccessor struct, SchemaNode schema) {
    if (schema.repetitionType() == RepetitionType.REPEATED) {
      throw new IllegalArgumentException(
          "repeated field "
              + Header.quoteName(schema.name())
              + " has no LIST annotation, which is not supported");
    }
    return convertValue(struct.getRawValue(schema.name()), schema);
  }

  static @Nullable Object convertValue(@Nullable Object value, SchemaNode schema) {
    if (value == null) {
      return null;
    }
    return schema instanceof PrimitiveNode primitive
        ? convertPrimitive(value, primitive)
        : convertGroup(value, (GroupNode) schema);
  }

  private static Object convertPrimitive(Object value, PrimitiveNode schema) {
    if (isText(schema)) {
      return new Utf8Text((byte[]) value);
    }
    if (schema.type() == PhysicalType.INT96) {
      return LogicalTypeConverter.int96ToInstant((byte[]) value);
    }
    if (schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned()) {
      return value instanceof Integer bits
          ? (Object) Integer.toUnsignedLong(bits)
          : new BigInteger(Long.toUnsignedString((Long) value));
    }
    return LogicalTypeConverter.convert(value, schema.type(), schema.logicalType());
  }

  private static Object convertGroup(Object value, GroupNode schema) {
    if (value instanceof PqList list) {
      SchemaNode elementSchema = schema.getListElement();
      List<@Nullable Object> elements = new ArrayList<>(list.size());
      for (int index = 0; index < list.size(); index++) {
        elements.add(convertValue(list.getRaw(index), elementSchema));
      }
      return elements;
    }
    if (value instanceof PqMap map) {
      Map<String, @Nullable Object> entries = new TreeMap<>();
      for (PqMap.Entry entry : map.getEntries()) {
        entries.put(
            Field.formatMapKey(convertValue(entry.getRawKey(), schema.getMapKey())),
            convertValue(entry.getRawValue(), schema.getMapValue()));
      }
      return entries;
    }
    if (value instanceof StructAccessor struct) {
      Map<String, @Nullable Object> members = new LinkedHashMap<>();
      schema.children().forEach(child -> members.put(child.name(), readMember(struct, child)));
      return members;
    }
    throw new IllegalArgumentException(
        "column "
            + Header.quoteName(schema.name())
            + " has the unsupported type "
            + schema.logicalType());
  }
}
