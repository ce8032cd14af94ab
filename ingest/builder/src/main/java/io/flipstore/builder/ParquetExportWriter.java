package io.flipstore.builder;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.RowWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Writes the columns in {@code binaryColumns} as binary, and the others as strings. */
final class ParquetExportWriter implements ExportWriter {
  private static final long ROW_GROUP_BYTES = 32 << 20;

  private final ParquetFileWriter file;
  private final RowWriter rows;
  private final boolean isKeyBinary;
  private final boolean isValueBinary;

  ParquetExportWriter(Path path, Set<String> binaryColumns) throws IOException {
    isKeyBinary = binaryColumns.contains(KEY_COLUMN);
    isValueBinary = binaryColumns.contains(VALUE_COLUMN);
    FileSchema.Builder schema = FileSchema.builder("flipstore");
    for (String column : List.of(KEY_COLUMN, VALUE_COLUMN)) {
      if (binaryColumns.contains(column)) {
        schema.primitive(column, PhysicalType.BYTE_ARRAY, RepetitionType.REQUIRED);
      } else {
        schema.primitive(column, LogicalType.string(), RepetitionType.REQUIRED);
      }
    }
    WriterConfig config =
        WriterConfig.builder()
            .compression(Compression.zstd())
            .defaultEncoding(ColumnEncoding.PLAIN)
            .rowGroupBufferTargetBytes(ROW_GROUP_BYTES)
            .build();
    file = ParquetFileWriter.create(OutputFile.of(path), schema.build(), config);
    rows = file.rowWriter();
  }

  @Override
  public void writeRow(byte[] key, byte[] value) throws IOException {
    String keyText = isKeyBinary ? null : ExportWriter.decodeField(KEY_COLUMN, key);
    String valueText = isValueBinary ? null : ExportWriter.decodeField(VALUE_COLUMN, value);
    rows.writeRow(row ->
        row.setValue(0, keyText == null ? key : keyText)
            .setValue(1, valueText == null ? value : valueText));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
