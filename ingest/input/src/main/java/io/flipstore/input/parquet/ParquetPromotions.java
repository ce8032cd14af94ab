package io.flipstore.input.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.ColumnType.Kind;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.Utf8Text;
import io.flipstore.input.table.TableColumn;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * Converts the values of a data file to the type of its table, which has been widened since, or
 * which the writer did not annotate.
 */
final class ParquetPromotions {
  private static final int UUID_BYTES = 16;

  private ParquetPromotions() {}

  /**
   * Returns a function of a value's {@code Field.formatAsMapKey}, or empty if both types have one
   * stored form.
   *
   * @throws IllegalArgumentException if {@code schema} cannot be read as {@code type}
   */
  static Optional<Function<String, Object>> findPromotion(
      String column, PrimitiveNode schema, TableColumn.Type type) {
    ColumnType stored = ParquetTypes.getType(schema);
    ColumnType expected = TableColumn.getColumnType(type);
    Kind from = stored.kind();
    Kind to = expected.kind();
    if (type instanceof TableColumn.DoubleType && schema.type() == PhysicalType.FLOAT) {
      return Optional.of(text -> (double) Float.parseFloat(text));
    }
    if (stored.equals(expected)) {
      return Optional.empty();
    }
    if (type instanceof TableColumn.DoubleType && from == Kind.INTEGER) {
      return Optional.of(Double::valueOf);
    }
    if (to == Kind.DECIMAL
        && (from == Kind.INTEGER || (from == Kind.DECIMAL && stored.scale() < expected.scale()))) {
      return Optional.of(text -> new BigDecimal(text).setScale(expected.scale()));
    }
    if (from == Kind.DATE && to == Kind.LOCAL_TIMESTAMP) {
      return Optional.of(text -> LocalDate.parse(text).atStartOfDay());
    }
    if (from == Kind.TIMESTAMP && to == Kind.LOCAL_TIMESTAMP) {
      return Optional.of(text -> LocalDateTime.ofInstant(Instant.parse(text), ZoneOffset.UTC));
    }
    if (from == Kind.LOCAL_TIMESTAMP && to == Kind.TIMESTAMP) {
      return Optional.of(text -> LocalDateTime.parse(text).toInstant(ZoneOffset.UTC));
    }
    if (type instanceof TableColumn.UuidType) {
      if (from == Kind.BINARY && Objects.equals(schema.typeLength(), UUID_BYTES)) {
        return Optional.of(ParquetPromotions::parseUuid);
      }
    } else if (from == Kind.BINARY && to == Kind.STRING) {
      return Optional.of(text -> new Utf8Text(Base64.getDecoder().decode(text)));
    } else if (from == Kind.STRING && to == Kind.BINARY) {
      return Optional.of(text -> text.getBytes(UTF_8));
    }
    throw createMismatchError(column, schema, type);
  }

  static IllegalArgumentException createMismatchError(
      String column, SchemaNode schema, TableColumn.Type type) {
    return new IllegalArgumentException(
        "column "
            + Header.quoteName(column)
            + " stores type "
            + ParquetTypes.getType(schema)
            + " where its table has type "
            + TableColumn.getColumnType(type));
  }

  private static UUID parseUuid(String base64) {
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64));
    return new UUID(bytes.getLong(), bytes.getLong());
  }
}
