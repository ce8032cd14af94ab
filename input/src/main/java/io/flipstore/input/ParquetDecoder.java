package io.flipstore.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet file. Hardwood decodes pages on its own threads, and a split is one batch of
 * rows, so even a single row group is read in parallel.
 */
final class ParquetDecoder implements FileDecoder {
  // java.util.logging forgets the level of a logger that nothing references.
  private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");
  private static final long DECODER_HEAP_BYTES = 64L * 1024 * 1024;
  private static final int MAX_BATCH_ROW_COUNT = 16_384;

  /** Reads consecutive batches. Not thread-safe. */
  interface BatchReader extends AutoCloseable {
    @Nullable Batch readBatch();

    @Override
    void close();
  }

  /** Decoded rows that stay valid after the next batch is read. */
  record Batch(int rowCount, List<Column> columns) {}

  /** The values of one selected column in a batch. */
  @FunctionalInterface
  interface Column {
    void copyValue(int row, Field target);
  }

  private final InputFile file;
  private final ParquetFileReader reader;
  private final FileMetaData metadata;
  private final List<SchemaNode> columnSchemas;
  private final Header header;
  private final int splitBytes;
  private final AtomicLong readRowCount = new AtomicLong();
  private @Nullable BatchReader batchReader;

  ParquetDecoder(FileContent content, HardwoodContext context, int splitBytes) throws IOException {
    content.close();
    if (content.isCompressed()) {
      throw new IOException("Parquet needs random access, so decompress the file first");
    }
    this.splitBytes = splitBytes;
    file = content.getFile();
    reader = ParquetFileReader.open(ParquetInput.adaptFile(file), context);
    metadata = reader.getFileMetaData();
    checkCodecs(metadata);
    columnSchemas = reader.getFileSchema().getRootNode().children();
    header = new Header(file.name(), columnSchemas.stream().map(SchemaNode::name).toList(), "");
  }

  private static void checkCodecs(FileMetaData metadata) throws IOException {
    for (RowGroup rowGroup : metadata.rowGroups()) {
      for (ColumnChunk chunk : rowGroup.columns()) {
        CompressionCodec codec = chunk.metaData().codec();
        if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
          throw new IOException(
              "the codec " + codec + " is not supported; use snappy, zstd, gzip or lz4");
        }
      }
    }
  }

  static HardwoodContext createContext() {
    HARDWOOD_LOGGER.setLevel(Level.WARNING);
    return HardwoodContext.create();
  }

  /** Returns how many files like this one fit in a quarter of the heap. */
  int getMaxOpenFileCount() {
    // A remote file has its current and next row group in the heap; a local one is mapped.
    long rowGroupBytes =
        file instanceof RemoteFile
            ? metadata.rowGroups().stream().mapToLong(RowGroup::totalByteSize).max().orElse(0)
            : 0;
    return (int)
        Math.max(
            1, Runtime.getRuntime().maxMemory() / 4 / (DECODER_HEAP_BYTES + 2 * rowGroupBytes));
  }

  @Override
  public Header getHeader() {
    return header;
  }

  @Override
  public synchronized ColumnMapping selectColumns(ColumnSelection selection) throws InputException {
    ColumnMapping mapping = selection.mapColumns(header);
    List<SchemaNode> selected =
        mapping.getSelectedIndexes().stream().map(columnSchemas::get).toList();
    long rowBytes =
        metadata.rowGroups().stream().mapToLong(RowGroup::totalByteSize).sum()
            / Math.max(1, metadata.numRows());
    int batchRowCount = (int) Math.min(MAX_BATCH_ROW_COUNT, 1 + splitBytes / (1 + rowBytes));
    // A projection would read a dot in a name as a path into a struct.
    boolean isProjectable = selected.stream().noneMatch(column -> column.name().contains("."));
    ColumnProjection projection =
        isProjectable
            ? ColumnProjection.columns(
                selected.stream().map(SchemaNode::name).toArray(String[]::new))
            : ColumnProjection.all();
    if (metadata.numRows() > 0) {
      batchReader =
          selected.stream().allMatch(ParquetColumnBatches::isFlat)
              ? new ParquetColumnBatches(
                  reader.buildColumnReaders(projection).batchSize(batchRowCount).build(), selected)
              : new ParquetRowBatches(
                  reader.buildRowReader().projection(projection).build(), selected, batchRowCount);
    }
    return mapping;
  }

  @Override
  public boolean readNextSplit(RowOutput output) throws IOException {
    Batch batch;
    long firstRow;
    synchronized (this) {
      batch = batchReader == null ? null : batchReader.readBatch();
      if (batch == null) {
        if (readRowCount.get()
            != metadata.rowGroups().stream().mapToLong(RowGroup::numRows).sum()) {
          throw new IOException("expected " + metadata.numRows() + " rows, found " + readRowCount);
        }
        return false;
      }
      firstRow = readRowCount.getAndAdd(batch.rowCount()) + 1;
    }
    RowEncoder encoder = output.encoder();
    Field[] fields =
        encoder.getMapping().getSelectedIndexes().stream()
            .map(encoder::getField)
            .toArray(Field[]::new);
    Column[] columns = batch.columns().toArray(Column[]::new);
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int index = 0; index < fields.length; index++) {
        columns[index].copyValue(row, fields[index]);
      }
      output.emitRow(firstRow + row);
    }
    return true;
  }

  @Override
  public long getConsumedBytes() {
    return (long)
        ((double) readRowCount.get()
            / (double) Math.max(1, metadata.numRows())
            * (double) file.sizeBytes());
  }

  @Override
  public synchronized void close() throws IOException {
    try (reader) {
      if (batchReader != null) {
        batchReader.close();
      }
    }
  }
}
