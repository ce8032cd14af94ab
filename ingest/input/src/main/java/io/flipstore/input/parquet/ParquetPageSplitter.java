package io.flipstore.input.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.encoding.LevelEncoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.OffsetIndexWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.OffsetIndex;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.parquet.ParquetPageReader.DataPage;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.apache.commons.io.EndianUtils;
import org.apache.commons.io.output.CountingOutputStream;

/**
 * Copies a Parquet file with small, uncompressed PLAIN pages. Hardwood holds a decoded page of
 * every column at once, and several times its size for a list, whereas this class holds one page.
 */
final class ParquetPageSplitter {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final InputFile file;
  private final HardwoodContext context;
  private final long maxInputPageBytes;
  private final int outputPageBytes;
  private final CountingOutputStream output;

  ParquetPageSplitter(
      InputFile file,
      HardwoodContext context,
      long maxInputPageBytes,
      int outputPageBytes,
      OutputStream output) {
    this.file = file;
    this.context = context;
    this.maxInputPageBytes = maxInputPageBytes;
    this.outputPageBytes = outputPageBytes;
    this.output = new CountingOutputStream(output);
  }

  /** A column that fails {@code isSelected} keeps its schema, but has no pages in the copy. */
  void copyFile(ParquetFileReader reader, Predicate<ColumnSchema> isSelected) throws IOException {
    FileMetaData metadata = reader.getFileMetaData();
    output.write(MAGIC);
    List<RowGroup> rowGroups = new ArrayList<>();
    for (RowGroup rowGroup : metadata.rowGroups()) {
      long startOffset = output.getByteCount();
      List<ColumnChunk> chunks = new ArrayList<>();
      for (ColumnSchema column : reader.getFileSchema().getColumns()) {
        chunks.add(
            copyChunk(
                column, rowGroup.columns().get(column.columnIndex()), isSelected.test(column)));
      }
      rowGroups.add(new RowGroup(chunks, output.getByteCount() - startOffset, rowGroup.numRows()));
    }
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            1, metadata.schema(), metadata.numRows(), rowGroups, Map.of(), null, List.of()));
    byte[] footer = writer.toByteArray();
    output.write(footer);
    EndianUtils.writeSwappedInteger(output, footer.length);
    output.write(MAGIC);
    output.flush();
  }

  private ColumnChunk copyChunk(ColumnSchema column, ColumnChunk chunk, boolean isSelected)
      throws IOException {
    long startOffset = output.getByteCount();
    long entryCount = chunk.metaData().numValues();
    ParquetPageReader pages =
        new ParquetPageReader(file, context, column, chunk, maxInputPageBytes);
    ParquetPageWriter writer = new ParquetPageWriter(column, outputPageBytes, output);
    for (long copiedCount = 0; isSelected && copiedCount < entryCount; ) {
      copiedCount += copyPage(column, pages, writer);
    }
    writer.finishPage();
    long sizeBytes = output.getByteCount() - startOffset;
    ColumnMetaData metadata =
        new ColumnMetaData(
            column.type(),
            List.of(Encoding.PLAIN, Encoding.RLE),
            chunk.metaData().pathInSchema(),
            CompressionCodec.UNCOMPRESSED,
            entryCount,
            sizeBytes,
            sizeBytes,
            Map.of(),
            startOffset,
            /* dictionaryPageOffset= */ null,
            /* statistics= */ null,
            /* geospatialStatistics= */ null,
            /* bloomFilterOffset= */ null,
            /* bloomFilterLength= */ null,
            /* encodingStats= */ List.of(),
            /* sizeStatistics= */ null);
    if (column.maxRepetitionLevel() == 0 || writer.getLocations().isEmpty()) {
      return new ColumnChunk(metadata, null, null, null, null, "");
    }
    // Without an offset index, Hardwood decodes all pages of a list ahead of the reader.
    ThriftCompactWriter index = new ThriftCompactWriter();
    OffsetIndexWriter.write(index, new OffsetIndex(writer.getLocations(), null));
    byte[] indexBytes = index.toByteArray();
    output.write(indexBytes);
    return new ColumnChunk(metadata, startOffset + sizeBytes, indexBytes.length, null, null, "");
  }

  /** Copies the next data page, and returns its number of entries. */
  private static int copyPage(
      ColumnSchema column, ParquetPageReader pages, ParquetPageWriter writer) throws IOException {
    DataPage page = pages.readDataPage();
    int valueCount = 0;
    IntSupplier presence = openLevels(page.definitionLevels(), column.maxDefinitionLevel());
    for (int index = 0; index < page.entryCount(); index++) {
      valueCount += presence.getAsInt() == column.maxDefinitionLevel() ? 1 : 0;
    }
    ParquetPageValues.ValueCopier copier =
        valueCount == 0
            ? unused -> {}
            : new ParquetPageValues(column, page.values())
                .createCopier(page.encoding(), valueCount, pages.getDictionary());
    IntSupplier repetitions = openLevels(page.repetitionLevels(), column.maxRepetitionLevel());
    IntSupplier definitions = openLevels(page.definitionLevels(), column.maxDefinitionLevel());
    for (int index = 0; index < page.entryCount(); index++) {
      writer.addEntry(repetitions.getAsInt(), definitions.getAsInt(), copier);
    }
    return page.entryCount();
  }

  /** A column stores no levels of a kind whose maximum is 0. */
  private static IntSupplier openLevels(byte[] encoded, int maxLevel) {
    if (maxLevel == 0) {
      return () -> 0;
    }
    var decoder = new RleBitPackingHybridDecoder(encoded, LevelEncoder.bitWidth(maxLevel));
    int[] level = new int[1];
    return () -> {
      decoder.readInts(level, 0, 1);
      return level[0];
    };
  }
}
