package io.flipstore.builder;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes RFC 4180 with a header and line feeds. */
final class CsvExportWriter implements ExportWriter {
  private static final char BYTE_ORDER_MARK = 0xFEFF;

  private final Writer output;

  CsvExportWriter(Path file) throws IOException {
    output = Files.newBufferedWriter(file);
    output.write(KEY_COLUMN + "," + VALUE_COLUMN + "\n");
  }

  @Override
  public void writeRow(byte[] key, byte[] value) throws IOException {
    writeField(ExportWriter.decodeField(KEY_COLUMN, key));
    output.write(',');
    writeField(ExportWriter.decodeField(VALUE_COLUMN, value));
    output.write('\n');
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void writeField(String text) throws IOException {
    output.write(needsQuotes(text) ? '"' + text.replace("\"", "\"\"") + '"' : text);
  }

  /** Also quotes what the CSV reader would take for null, an underline or a byte-order mark. */
  private static boolean needsQuotes(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == ',' || character == '"' || character == BYTE_ORDER_MARK) {
        return true;
      }
    }
    return text.equals("\\N") || text.startsWith("--");
  }
}
