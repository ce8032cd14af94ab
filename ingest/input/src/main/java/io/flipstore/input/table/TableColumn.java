package io.flipstore.input.table;

import io.flipstore.input.row.ColumnType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A column of a Delta Lake or Iceberg table, or a field nested in one.
 *
 * @param id unique in the table's schema
 * @param storedNames the names that it can have in a data file that is matched by name
 * @param defaultValue its value in a file that lacks it, as {@code Field.setObject} accepts it
 */
public record TableColumn(
    String name, int id, List<String> storedNames, Type type, @Nullable Object defaultValue) {

  /** The type that the table declares. An older data file may store a narrower one. */
  public sealed interface Type {}

  /** A type whose stored form {@code columnType} determines. */
  public record PrimitiveType(ColumnType columnType) implements Type {}

  /** Unlike other widened numbers, a float that is read as a double has other digits. */
  public record DoubleType() implements Type {}

  /** Some writers store a UUID as 16 bytes without an annotation. */
  public record UuidType() implements Type {}

  public record ListType(Type element) implements Type {}

  public record MapType(Type key, Type value) implements Type {}

  public record StructType(List<TableColumn> members) implements Type {}

  /** A type that is refused if its column is selected. */
  public record UnsupportedType(String name) implements Type {}

  /** Returns the type that a plain Parquet file with the values of {@code type} has. */
  public static ColumnType getColumnType(Type type) {
    if (type instanceof PrimitiveType primitive) {
      return primitive.columnType();
    }
    if (type instanceof DoubleType) {
      return ColumnType.of(ColumnType.Kind.FLOATING_POINT);
    }
    if (type instanceof UuidType) {
      return ColumnType.of(ColumnType.Kind.STRING);
    }
    if (type instanceof ListType list) {
      return ColumnType.ofList(getColumnType(list.element()));
    }
    if (type instanceof MapType map) {
      return ColumnType.ofMap(getColumnType(map.key()), getColumnType(map.value()));
    }
    if (type instanceof StructType struct) {
      Map<String, ColumnType> members = new HashMap<>();
      struct.members().forEach(member -> members.put(member.name(), getColumnType(member.type())));
      return ColumnType.ofStruct(members);
    }
    return ColumnType.UNKNOWN;
  }
}
