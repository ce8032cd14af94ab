package io.flipstore.input.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.flipstore.input.RecordSink;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Turns the fields of one row after another into a key and a value. Not thread-safe. */
public final class RowEncoder {
  private final ColumnMapping mapping;
  private final @Nullable Field[] fieldsByColumn;
  private final KeyEncoder keyEncoder;
  private final Field key;
  private final Field[] values;
  private final ByteBuilder[] memberPrefixes;
  private final Field storedValue;
  private final ByteBuilder jsonObject = new ByteBuilder();
  private final RowStatistics statistics;
  private boolean isEmptyCountedAsNull;

  public RowEncoder(ColumnMapping mapping) {
    this.mapping = mapping;
    fieldsByColumn = new Field[mapping.columnNames().size()];
    mapping.getSelectedIndexes().forEach(column -> fieldsByColumn[column] = new Field());
    keyEncoder =
        new KeyEncoder(
            mapping.key(), mapping.keyIndexes().stream().map(this::getField).toArray(Field[]::new));
    key = keyEncoder.getKey();
    values = mapping.valueIndexes().stream().map(this::getField).toArray(Field[]::new);
    storedValue = values.length == 1 ? values[0] : new Field();
    statistics = new RowStatistics(values.length);
    memberPrefixes = new ByteBuilder[values.length];
    Arrays.setAll(
        memberPrefixes, index -> createMemberPrefix(index, mapping.valueNames().get(index)));
  }

  public ColumnMapping getMapping() {
    return mapping;
  }

  /** Returns the counts for the rows that were emitted. */
  public RowStatistics getStatistics() {
    return statistics;
  }

  /** Includes empty values in the null counts, for a format that writes null as an empty field. */
  public void countEmptyAsNull() {
    isEmptyCountedAsNull = true;
  }

  /** Sets {@code column} to {@code value} in every row, and deselects it for the decoder. */
  public void setConstant(int column, @Nullable Object value) {
    if (isSelected(column)) {
      getField(column).setObject(value);
      fieldsByColumn[column] = null;
    }
  }

  public boolean isSelected(int column) {
    return fieldsByColumn[column] != null;
  }

  /** Returns the field of a selected column. It keeps its content until it is set again. */
  public Field getField(int column) {
    return requireNonNull(fieldsByColumn[column]);
  }

  /**
   * Passes the row to {@code sink} if it is valid.
   *
   * @return null, or why the row is malformed
   */
  public @Nullable String emitRow(RecordSink sink, long line) throws IOException {
    String problem = keyEncoder.encodeKey();
    if (problem != null) {
      return problem;
    }
    if (values.length > 1) {
      encodeJsonObject();
    }
    if (storedValue.length > Limits.MAX_VALUE_BYTES) {
      return "the value has "
          + storedValue.length
          + " bytes; the limit is "
          + Limits.MAX_VALUE_BYTES;
    }
    statistics.addRow(keyEncoder.getParts(), values, isEmptyCountedAsNull);
    sink.acceptRecord(
        key.array,
        key.offset,
        key.length,
        storedValue.array,
        storedValue.offset,
        storedValue.length,
        line);
    return null;
  }

  private void encodeJsonObject() {
    jsonObject.clear();
    for (int index = 0; index < values.length; index++) {
      jsonObject.appendBytes(
          memberPrefixes[index].getArray(), 0, memberPrefixes[index].getLength());
      values[index].appendJsonTo(jsonObject);
    }
    jsonObject.appendByte('}');
    storedValue.setJson(jsonObject.getArray(), 0, jsonObject.getLength());
  }

  private static ByteBuilder createMemberPrefix(int index, String name) {
    ByteBuilder prefix = new ByteBuilder();
    byte[] nameBytes = name.getBytes(UTF_8);
    prefix.appendByte(index == 0 ? '{' : ',');
    JsonStrings.appendQuoted(prefix, nameBytes, 0, nameBytes.length);
    prefix.appendByte(':');
    return prefix;
  }
}
