package io.flipstore.input.row;

import io.flipstore.protocol.PrintableText;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column, for every input format and Spark. Types with the same stored form, such as
 * 32-bit and 64-bit integers, are equal.
 *
 * @param scale the number of fractional digits of a decimal
 * @param children the members of a struct, the element of a list, or the key and value of a map
 * @param isInferred whether the type comes from text rather than from a schema
 */
public record ColumnType(Kind kind, int scale, Map<String, ColumnType> children, boolean isInferred)
    implements Serializable {
  /** A type without its parameters. */
  public enum Kind {
    /** Every value is null, or the column is CSV text that is stored alone. */
    UNKNOWN,
    /** The type varies between rows. */
    MIXED,
    STRING,
    BINARY,
    BOOLEAN,
    INTEGER,
    DECIMAL,
    FLOATING_POINT,
    DATE,
    TIME,
    TIMESTAMP,
    LOCAL_TIMESTAMP,
    LIST,
    MAP,
    STRUCT;

    /** Returns one kind for all kinds that JSON cannot distinguish. */
    private Kind getJsonKind() {
      return switch (this) {
        case BINARY, DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP -> STRING;
        case INTEGER, DECIMAL -> FLOATING_POINT;
        case MAP -> STRUCT;
        default -> this;
      };
    }
  }

  public static final ColumnType UNKNOWN = of(Kind.UNKNOWN);

  public static ColumnType of(Kind kind) {
    return new ColumnType(kind, 0, Map.of(), false);
  }

  public static ColumnType ofInferred(Kind kind) {
    return new ColumnType(kind, 0, Map.of(), true);
  }

  public static ColumnType ofDecimal(int scale) {
    return scale == 0 ? of(Kind.INTEGER) : new ColumnType(Kind.DECIMAL, scale, Map.of(), false);
  }

  public static ColumnType ofList(ColumnType element) {
    return new ColumnType(Kind.LIST, 0, Map.of("element", element), false);
  }

  public static ColumnType ofMap(ColumnType key, ColumnType value) {
    return new ColumnType(Kind.MAP, 0, Map.of("key", key, "value", value), false);
  }

  public static ColumnType ofStruct(Map<String, ColumnType> members) {
    return new ColumnType(Kind.STRUCT, 0, members, false);
  }

  /** Returns the type of a column with values of both types, or null if the types conflict. */
  public @Nullable ColumnType mergeWith(ColumnType other) {
    if (kind == Kind.UNKNOWN || other.kind == Kind.MIXED) {
      return other;
    }
    if (other.kind == Kind.UNKNOWN || kind == Kind.MIXED) {
      return this;
    }
    if (isInferred || other.isInferred) {
      if (kind.getJsonKind() != other.kind.getJsonKind()) {
        return null;
      }
      // JSON writers may omit a zero fraction, so an inferred integer fits any numeric type.
      if (isInferred && other.isInferred) {
        return kind == Kind.INTEGER ? other : this;
      }
      ColumnType declared = isInferred ? other : this;
      return declared.kind == Kind.INTEGER && kind != other.kind ? null : declared;
    }
    if (kind != other.kind || scale != other.scale) {
      return null;
    }
    Map<String, ColumnType> mergedChildren = new HashMap<>(children);
    for (Map.Entry<String, ColumnType> child : other.children.entrySet()) {
      ColumnType merged =
          children.getOrDefault(child.getKey(), UNKNOWN).mergeWith(child.getValue());
      if (merged == null) {
        return null;
      }
      mergedChildren.put(child.getKey(), merged);
    }
    return new ColumnType(kind, scale, mergedChildren, false);
  }

  /** Returns the printable name that manifests store, such as {@code list<integer>}. */
  @Override
  public String toString() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    StringJoiner text =
        new StringJoiner(",", name + "<", ">")
            .setEmptyValue(kind == Kind.DECIMAL ? name + "(" + scale + ")" : name);
    for (Map.Entry<String, ColumnType> child : new TreeMap<>(children).entrySet()) {
      text.add(
          (kind == Kind.STRUCT ? PrintableText.escapeControls(child.getKey()) + ":" : "")
              + child.getValue());
    }
    return text.toString();
  }
}
