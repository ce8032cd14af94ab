package io.flipstore.builder;

import java.io.Closeable;
import java.io.IOException;

/** Writes the rows of an export to one file. Not thread-safe. */
interface ExportWriter extends Closeable {
  /** Thrown for a field that is not valid UTF-8 in a text column. */
  final class BinaryFieldException extends IOException {
    private static final long serialVersionUID = 1;

    private final String column;

    BinaryFieldException(String column) {
      super("a " + column + " is not valid UTF-8");
      this.column = column;
    }

    String getColumn() {
      return column;
    }
  }

  String KEY_COLUMN = "key";
  String VALUE_COLUMN = "value";

  void writeRow(byte[] key, byte[] value) throws IOException;

  static String decodeField(String column, byte[] field) throws BinaryFieldException {
    String text = Utf8.decodeText(field);
    if (text == null) {
      throw new BinaryFieldException(column);
    }
    return text;
  }
}
