package io.flipstore.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.table.TableColumn;
import io.flipstore.input.table.TableFile;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says which fields of a Parquet file form its rows. For a plain file, those are its own. The file
 * of a table is read with the table's schema, in which fields may since have been added, dropped,
 * renamed, reordered or widened, at any depth. Thread-safe after {@link #selectColumns}.
 */
final class ParquetProjection {
  /** A column or a member of a struct. Without {@code schema}, every row has {@code constant}. */
  record Member(String name, @Nullable SchemaNode schema, @Nullable Object constant) {}

  private final @Nullable TableFile tableFile;
  private final boolean isMatchedById;
  private final List<Member> columns;
  private final IdentityHashMap<SchemaNode, List<Member>> membersByStruct = new IdentityHashMap<>();
  private final IdentityHashMap<SchemaNode, Function<String, Object>> promotionsByPrimitive =
      new IdentityHashMap<>();

  ParquetProjection(InputFile file, GroupNode root) {
    tableFile = file instanceof TableFile dataFile ? dataFile : null;
    isMatchedById =
        tableFile != null
            && tableFile.schema().isMatchedById()
            && root.children().stream().anyMatch(child -> child.fieldId() != null);
    if (tableFile == null) {
      columns = getStoredMembers(root);
      return;
    }
    List<TableColumn> tableColumns = tableFile.schema().columns();
    if (!isMatchedById && tableColumns.stream().allMatch(other -> other.storedNames().isEmpty())) {
      throw new IllegalArgumentException(
          "it has no field ids, and its table has no name mapping for its columns");
    }
    columns = matchMembers(tableColumns, root);
  }

  List<Member> getColumns() {
    return columns;
  }

  /**
   * Returns the columns at {@code indexes}, and fails if one cannot be read as its table's type.
   */
  List<Member> selectColumns(List<Integer> indexes) {
    if (tableFile != null) {
      for (int index : indexes) {
        TableColumn column = tableFile.schema().columns().get(index);
        matchType(column.name(), column.type(), columns.get(index).schema());
      }
    }
    return indexes.stream().map(columns::get).toList();
  }

  ColumnType getType(int column) {
    return tableFile == null
        ? ParquetTypes.getType(columns.get(column).schema())
        : TableColumn.getColumnType(tableFile.schema().columns().get(column).type());
  }

  List<Member> getMembers(GroupNode struct) {
    List<Member> members = membersByStruct.get(struct);
    return members == null ? getStoredMembers(struct) : members;
  }

  /** Returns the values of {@code primitive}, which are not null, in the type of the table. */
  ParquetColumn promoteValues(PrimitiveNode primitive, ParquetColumn values) {
    Function<String, Object> promotion = promotionsByPrimitive.get(primitive);
    if (promotion == null) {
      return values;
    }
    return (index, target) -> {
      values.copyValue(index, target);
      target.setObject(promotion.apply(target.formatAsMapKey()));
    };
  }

  private static List<Member> getStoredMembers(GroupNode struct) {
    return struct.children().stream().map(child -> new Member(child.name(), child, null)).toList();
  }

  private List<Member> matchMembers(List<TableColumn> members, GroupNode struct) {
    Map<Integer, @Nullable Object> constantsById = requireNonNull(tableFile).constantsById();
    Map<Object, SchemaNode> childrenByIdOrName = new HashMap<>();
    for (SchemaNode child : struct.children()) {
      childrenByIdOrName.put(isMatchedById ? child.fieldId() : child.name(), child);
    }
    return members.stream()
        .map(member -> {
          if (constantsById.containsKey(member.id())) {
            return new Member(member.name(), null, constantsById.get(member.id()));
          }
          SchemaNode schema =
              isMatchedById
                  ? childrenByIdOrName.get(member.id())
                  : findByName(member, struct, childrenByIdOrName).orElse(null);
          return new Member(member.name(), schema, member.defaultValue());
        })
        .toList();
  }

  /** Delta Lake's names are case-insensitive, unlike those of Iceberg's name mapping. */
  private Optional<SchemaNode> findByName(
      TableColumn member, GroupNode struct, Map<Object, SchemaNode> childrenByName) {
    Optional<SchemaNode> exactMatch =
        member.storedNames().stream().map(childrenByName::get).filter(Objects::nonNull).findFirst();
    return exactMatch.isPresent() || requireNonNull(tableFile).schema().isMatchedById()
        ? exactMatch
        : struct.children().stream()
            .filter(child -> member.storedNames().stream().anyMatch(child.name()::equalsIgnoreCase))
            .findFirst();
  }

  private void matchType(String column, TableColumn.Type type, @Nullable SchemaNode schema) {
    if (type instanceof TableColumn.UnsupportedType unsupported) {
      throw new IllegalArgumentException(
          "column "
              + Header.quoteName(column)
              + " has the unsupported type "
              + unsupported.name()
              + "; omit the column with --value");
    }
    if (schema == null || ParquetTypes.getType(schema).equals(ColumnType.UNKNOWN)) {
      return;
    }
    if (schema instanceof PrimitiveNode primitive) {
      ParquetPromotions.findPromotion(column, primitive, type)
          .ifPresent(promotion -> promotionsByPrimitive.put(primitive, promotion));
      return;
    }
    GroupNode group = (GroupNode) schema;
    if (type instanceof TableColumn.ListType list && group.isList()) {
      matchType(column, list.element(), group.getListElement());
    } else if (type instanceof TableColumn.MapType map && group.isMap()) {
      matchType(column, map.key(), group.getMapKey());
      matchType(column, map.value(), group.getMapValue());
    } else if (type instanceof TableColumn.StructType struct && group.isStruct()) {
      List<Member> members = matchMembers(struct.members(), group);
      membersByStruct.put(group, members);
      for (int index = 0; index < members.size(); index++) {
        matchType(column, struct.members().get(index).type(), members.get(index).schema());
      }
    } else {
      throw ParquetPromotions.createMismatchError(column, schema, type);
    }
  }
}
