package io.flipstore.spark;

import io.flipstore.input.row.Field;
import java.io.Serializable;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/** Sets a field to a column that is not null. Strings and integers need no copy and no object. */
@FunctionalInterface
interface FieldReader extends Serializable {
  /** {@code target} may refer to the bytes of {@code row}. */
  void readField(InternalRow row, int column, Field target);

  /** Returns a reader of {@code type}, which uses {@code values} unless it has a faster way. */
  static FieldReader create(DataType type, ValueReader values) {
    if (type instanceof StringType) {
      return FieldReader::readString;
    }
    if (type.equals(DataTypes.LongType)) {
      return (row, column, target) -> target.setLong(row.getLong(column));
    }
    if (type.equals(DataTypes.IntegerType)) {
      return (row, column, target) -> target.setLong(row.getInt(column));
    }
    return (row, column, target) -> target.setObject(values.readValue(row, column));
  }

  private static void readString(InternalRow row, int column, Field target) {
    UTF8String text = row.getUTF8String(column);
    if (text.getBaseObject() instanceof byte[] array) {
      target.setText(
          array, (int) (text.getBaseOffset() - Platform.BYTE_ARRAY_OFFSET), text.numBytes());
    } else {
      target.setText(text.getBytes(), 0, text.numBytes());
    }
  }
}
