package io.flipstore.input.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hardwood.Validity;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.row.Header;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches of rows as arrays, from which any thread can assemble the rows. Not thread-safe.
 *
 * <p>Hardwood describes the nesting of each primitive column in layers, numbered from the root:
 * null flags for each optional struct, and null flags and offsets for each list or map.
 */
final class ParquetBatchReader implements AutoCloseable {
  /** Decoded rows that stay valid after the next batch is read. */
  record Batch(int rowCount, List<ParquetColumn> columns) {}

  private final ColumnReaders readers;
  private final List<ParquetProjection.Member> columns;
  private final ParquetProjection projection;
  private final ParquetValues primitiveValues;
  private final Map<Integer, ColumnReader> readersByColumnIndex = new HashMap<>();

  ParquetBatchReader(
      ColumnReaders readers,
      List<ParquetProjection.Member> columns,
      ParquetProjection projection,
      ParquetValues primitiveValues) {
    this.primitiveValues = primitiveValues;
    this.readers = readers;
    this.columns = columns;
    this.projection = projection;
    for (int index = 0; index < readers.getColumnCount(); index++) {
      ColumnReader reader = readers.getColumnReader(index);
      readersByColumnIndex.put(reader.getColumnSchema().columnIndex(), reader);
    }
  }

  @Nullable Batch readBatch() throws IOException {
    if (!readers.nextBatch()) {
      return null;
    }
    return new Batch(
        readers.getRecordCount(),
        columns.stream().map(column -> captureMember(column, 0)).toList());
  }

  @Override
  public void close() throws IOException {
    readers.close();
  }

  private ParquetColumn captureMember(ParquetProjection.Member member, int layer) {
    return member.schema() == null
        ? (index, target) -> target.setObject(member.constant())
        : captureMember(member.schema(), layer);
  }

  private ParquetColumn captureMember(SchemaNode schema, int layer) {
    if (schema.repetitionType() == RepetitionType.REPEATED) {
      throw new IllegalArgumentException(
          "repeated field "
              + Header.quoteName(schema.name())
              + " has no LIST annotation, which is not supported");
    }
    return captureColumn(schema, layer);
  }

  private ParquetColumn captureColumn(SchemaNode schema, int layer) {
    ColumnReader reader = getFirstReader(schema);
    if (schema instanceof PrimitiveNode primitive && layer == reader.getLayerCount()) {
      return addNulls(
          projection.promoteValues(primitive, primitiveValues.captureValues(reader, primitive)),
          reader.getLeafValidity());
    }
    if (!(schema instanceof GroupNode group) || group.isVariant()) {
      throw createUnsupportedError(schema);
    }
    ParquetColumn values;
    if (group.isList()) {
      values = captureList(group, reader.getLayerOffsets(layer), layer + 1);
    } else if (group.isMap()) {
      values = captureMap(group, reader.getLayerOffsets(layer), layer + 1);
    } else if (group.repetitionType() == RepetitionType.OPTIONAL) {
      values = captureStruct(group, layer + 1);
    } else {
      return captureStruct(group, layer);
    }
    return addNulls(values, reader.getLayerValidity(layer));
  }

  private ParquetColumn captureList(GroupNode schema, int[] offsets, int elementLayer) {
    if (schema.getListElement() == null) {
      throw createUnsupportedError(schema);
    }
    ParquetColumn elements = captureColumn(schema.getListElement(), elementLayer);
    return (index, target) -> {
      target.startArray();
      for (int element = offsets[index]; element < offsets[index + 1]; element++) {
        elements.copyValue(element, target.getChild());
        target.appendChildAsElement();
      }
      target.endArray();
    };
  }

  private ParquetColumn captureMap(GroupNode schema, int[] offsets, int entryLayer) {
    if (schema.getMapKey() == null) {
      throw createUnsupportedError(schema);
    }
    ParquetColumn keys = captureMember(schema.getMapKey(), entryLayer);
    ParquetColumn values =
        schema.getMapValue() == null
            ? (index, target) -> target.setNull()
            : captureMember(schema.getMapValue(), entryLayer);
    return (index, target) -> {
      Map<String, Integer> entriesByName = new TreeMap<>();
      for (int entry = offsets[index]; entry < offsets[index + 1]; entry++) {
        keys.copyValue(entry, target.getChild());
        entriesByName.put(target.getChild().formatAsMapKey(), entry);
      }
      target.startObject();
      entriesByName.forEach((name, entry) -> {
        values.copyValue(entry, target.getChild());
        target.appendChildAsMember(name.getBytes(UTF_8));
      });
      target.endObject();
    };
  }

  private ParquetColumn captureStruct(GroupNode schema, int memberLayer) {
    List<ParquetProjection.Member> children = projection.getMembers(schema);
    byte[][] names =
        children.stream().map(child -> child.name().getBytes(UTF_8)).toArray(byte[][]::new);
    ParquetColumn[] members =
        children.stream()
            .map(child -> captureMember(child, memberLayer))
            .toArray(ParquetColumn[]::new);
    return (index, target) -> {
      target.startObject();
      for (int member = 0; member < members.length; member++) {
        members[member].copyValue(index, target.getChild());
        target.appendChildAsMember(names[member]);
      }
      target.endObject();
    };
  }

  private static ParquetColumn addNulls(ParquetColumn values, Validity validity) {
    return validity.hasNulls() ? new ParquetColumn.NullableColumn(values, validity) : values;
  }

  /**
   * Returns the reader of the first primitive in {@code schema}; all have the same outer layers.
   */
  private ColumnReader getFirstReader(SchemaNode schema) {
    if (schema instanceof PrimitiveNode primitive) {
      return requireNonNull(readersByColumnIndex.get(primitive.columnIndex()));
    }
    List<SchemaNode> children = ((GroupNode) schema).children();
    if (children.isEmpty()) {
      throw createUnsupportedError(schema);
    }
    return getFirstReader(children.get(0));
  }

  private static IllegalArgumentException createUnsupportedError(SchemaNode schema) {
    return new IllegalArgumentException(
        "column "
            + Header.quoteName(schema.name())
            + (schema instanceof GroupNode group && group.isVariant()
                ? " has the unsupported type VARIANT"
                : " has an unsupported list, map or struct layout"));
  }
}
