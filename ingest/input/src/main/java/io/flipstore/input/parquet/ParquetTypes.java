package io.flipstore.input.parquet;

import dev.hardwood.internal.reader.footer.ParquetMetadataReader;
import dev.hardwood.internal.schema.LeafAnnotation;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.ColumnType.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the schema of a Parquet column to its type. */
final class ParquetTypes {
  private ParquetTypes() {}

  /**
   * Returns the schema by which values are converted. fastparquet annotates FIXED_LEN_BYTE_ARRAY as
   * text, which the format does not allow, so the schema of {@code reader} lacks that annotation.
   */
  static FileSchema readSchema(ParquetFileReader reader) {
    FileMetaData metadata = reader.getFileMetaData();
    List<SchemaElement> elements =
        metadata.schema().stream().map(ParquetTypes::convertFixedLengthText).toList();
    return elements.equals(metadata.schema())
        ? reader.getFileSchema()
        : ParquetMetadataReader.schemaOf(
            new FileMetaData(
                metadata.version(), elements, 0, List.of(), Map.of(), null, List.of()));
  }

  private static SchemaElement convertFixedLengthText(SchemaElement element) {
    if (element.type() != PhysicalType.FIXED_LEN_BYTE_ARRAY
        || !ParquetValues.isText(LeafAnnotation.effective(element))) {
      return element;
    }
    return new SchemaElement(
        element.name(),
        PhysicalType.BYTE_ARRAY,
        /* typeLength= */ null,
        element.repetitionType(),
        element.numChildren(),
        element.convertedType(),
        element.scale(),
        element.precision(),
        element.fieldId(),
        element.logicalType());
  }

  static ColumnType getType(@Nullable SchemaNode schema) {
    if (schema instanceof PrimitiveNode primitive) {
      return primitive.logicalType() instanceof LogicalType.DecimalType decimal
          ? ColumnType.ofDecimal(decimal.scale())
          : ColumnType.of(getKind(primitive));
    }
    if (!(schema instanceof GroupNode group)) {
      return ColumnType.UNKNOWN;
    }
    if (group.isList()) {
      return ColumnType.ofList(getType(group.getListElement()));
    }
    if (group.isMap()) {
      return ColumnType.ofMap(getType(group.getMapKey()), getType(group.getMapValue()));
    }
    Map<String, ColumnType> members = new HashMap<>();
    for (SchemaNode member : group.children()) {
      members.put(member.name(), getType(member));
    }
    return ColumnType.ofStruct(members);
  }

  private static Kind getKind(PrimitiveNode schema) {
    LogicalType type = schema.logicalType();
    if (ParquetValues.isText(type) || type instanceof LogicalType.UuidType) {
      return Kind.STRING;
    }
    if (type instanceof LogicalType.TimestampType timestamp) {
      return timestamp.isAdjustedToUTC() ? Kind.TIMESTAMP : Kind.LOCAL_TIMESTAMP;
    }
    if (type instanceof LogicalType.DateType) {
      return Kind.DATE;
    }
    if (type instanceof LogicalType.TimeType) {
      return Kind.TIME;
    }
    if (type instanceof LogicalType.Float16Type) {
      return Kind.FLOATING_POINT;
    }
    if (type instanceof LogicalType.NullType) {
      return Kind.UNKNOWN;
    }
    return switch (schema.type()) {
      case BOOLEAN -> Kind.BOOLEAN;
      case INT32, INT64 -> Kind.INTEGER;
      case INT96 -> Kind.TIMESTAMP;
      case FLOAT, DOUBLE -> Kind.FLOATING_POINT;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.BINARY;
    };
  }
}
