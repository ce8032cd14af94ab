package io.flipstore.builder;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes both fields as strings, because a value that is JSON need not be compact. */
final class JsonLinesExportWriter implements ExportWriter {
  private final JsonGenerator output;

  JsonLinesExportWriter(Path file) throws IOException {
    output = new JsonFactory().createGenerator(Files.newBufferedWriter(file));
    output.setRootValueSeparator(null);
  }

  @Override
  public void writeRow(byte[] key, byte[] value) throws IOException {
    output.writeStartObject();
    output.writeStringField(KEY_COLUMN, ExportWriter.decodeField(KEY_COLUMN, key));
    output.writeStringField(VALUE_COLUMN, ExportWriter.decodeField(VALUE_COLUMN, value));
    output.writeEndObject();
    output.writeRaw('\n');
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
