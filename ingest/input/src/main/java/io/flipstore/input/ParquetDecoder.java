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
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
  private static final int MAX_BATCH_VALUE_COUNT = 512 * 1024;
  private static final int COLUMNS_PER_SPLIT = 128;
  private static final int MAX_BATCH_SIZE_FACTOR = 16;
  private final InputFile file;
  private final ParquetFileReader reader;
  private final FileMetaData metadata;
  private final List<SchemaNode> columnSchemas;
  private final Header header;
  private final int splitBytes;
  private final long heapBytes;

  private final AtomicLong readRowCount = new AtomicLong();
  private @Nullable ParquetBatchReader batchReader;

  ParquetDecoder(FileContent content, HardwoodContext context, int splitBytes) throws IOException {
    content.close();
    if (content.isCompressed()) {
      throw new IOException("Parquet needs random access, so decompress the file first");
    }
    this.splitBytes = splitBytes;
    file = content.getFile();
    reader = ParquetFileReader.open(new ParquetInput(file), context);

    metadata = reader.getFileMetaData();
    checkCodecs(metadata);
    heapBytes =
        DECODER_HEAP_BYTES
            + 2 * metadata.rowGroups().stream().mapToLong(RowGroup::totalByteSize).max().orElse(0);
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

  /** A page can be as large as its column chunk, and the next row group is read ahead. */
  @Override
  public long getHeapBytes() {
    return heapBytes;
  }

  @Override
  public Header getHeader() {
    return header;
  }

  @Override
  public synchronized void selectColumns(ColumnMapping mapping) throws IOException {
    List<SchemaNode> selected =
        mapping.getSelectedIndexes(header).stream().map(columnSchemas::get).toList();
    if (metadata.numRows() > 0) {
      // If directory names supply all selected columns, one column is read for the row count.
      List<String> names =
          (selected.isEmpty() ? columnSchemas.subList(0, 1) : selected)
              .stream().map(SchemaNode::name).toList();
      batchReader =
          new ParquetBatchReader(
              reader
                  .buildColumnReaders(createProjection(names))
                  .batchSize(chooseBatchRowCount())
                  .build(),
              selected,
              FileCalendar.fromMetadata(this::findMetadata));
    }
  }

  /** Returns an empty string for a key that is present without a value. */
  private @Nullable String findMetadata(String key) {
    return metadata.keyValueMetadata().containsKey(key)
        ? Objects.requireNonNullElse(metadata.keyValueMetadata().get(key), "")
        : null;
  }

  @Override
  public Optional<ColumnType> findColumnType(int column) {
    // A writer that infers types from values gives an empty file arbitrary ones.
    return Optional.of(
        metadata.numRows() == 0
            ? ColumnType.UNKNOWN
            : ParquetTypes.getType(columnSchemas.get(column)));
  }

  /** No path of Hardwood can express a name that is empty or has a dot of its own. */
  private static ColumnProjection createProjection(List<String> names) {
    return names.stream().anyMatch(name -> name.isEmpty() || name.contains("."))
        ? ColumnProjection.all()
        : ColumnProjection.columns(names.toArray(String[]::new));
  }

  /** Each column of a batch costs a handoff between threads, so wide files get larger batches. */
  private int chooseBatchRowCount() {
    int columnCount = Math.max(1, reader.getFileSchema().getColumnCount());
    long batchBytes =
        (long) splitBytes * Math.min(MAX_BATCH_SIZE_FACTOR, 1 + columnCount / COLUMNS_PER_SPLIT);
    long rowBytes =
        metadata.rowGroups().stream().mapToLong(RowGroup::totalByteSize).sum() / metadata.numRows();
    // The limits on counts bound the memory where a dictionary makes the stored rows small.
    int maxRowCount = Math.min(MAX_BATCH_ROW_COUNT, 1 + MAX_BATCH_VALUE_COUNT / columnCount);
    return (int) Math.min(maxRowCount, 1 + batchBytes / (1 + rowBytes));
  }

  @Override
  public boolean readNextSplit(RowOutput output) throws IOException {
    ParquetBatchReader.Batch batch;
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
        encoder.getMapping().getSelectedIndexes(header).stream()
            .map(encoder::getField)
            .toArray(Field[]::new);
    ParquetColumn[] columns = batch.columns().toArray(ParquetColumn[]::new);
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
