package io.flipstore.input.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.reader.engine.ReadEngine;
import dev.hardwood.internal.reader.fetch.CoalescingPolicy;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.internal.schema.LeafAnnotation;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import io.flipstore.input.InputException;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.decoder.FileCalendar;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import io.flipstore.input.table.TableFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet file. Hardwood decodes pages on its own threads, and a split is one batch of
 * rows, so even a single row group is read in parallel.
 */
public final class ParquetDecoder implements FileDecoder {
  // java.util.logging forgets the level of a logger that nothing references.
  private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");
  private static final Logger THRIFT_LOGGER = Logger.getLogger(ThriftCompactReader.class.getName());
  private static final long DECODER_HEAP_BYTES = 64L * 1024 * 1024;
  private static final int MAX_BATCH_ROW_COUNT = 16_384;
  private static final int MAX_BATCH_VALUE_COUNT = 512 * 1024;
  private static final int COLUMNS_PER_SPLIT = 128;
  private static final int MAX_BATCH_SIZE_FACTOR = 16;
  private static final int PREFETCH_ROW_COUNT = 256;

  /** Hardwood's limit for the decoded pages of one file. Its default is the whole heap. */
  private static final String WORKING_SET_PROPERTY = WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY;

  /** The parallel collector keeps a third of the heap for new objects, and thrashes above that. */
  private static final int WORKING_SET_HEAP_PERCENT = 60;

  /** One page of each column of a copy takes at most this fraction of the working set. */
  private static final int COPY_PAGE_FRACTION = 8;

  /** Hardwood's default for the stored bytes that it reads ahead, whatever the heap's size. */
  private static final long MAX_FETCH_AHEAD_BYTES = 256L * 1024 * 1024;

  /** Hardwood's default for the size of one read of stored bytes. */
  private static final long MAX_RANGE_BYTES = 16L * 1024 * 1024;

  private static final long MIN_RANGE_BYTES = 64L * 1024;

  /** One such range of each column takes at most this fraction of the working set. */
  private static final int RANGE_FRACTION = 4;

  /** The heap for one entry of a list: its levels and offsets, and copies of its value. */
  private static final int LIST_ENTRY_BYTES = 48;

  /**
   * The unread rows of {@code batch}, which start at {@code firstIndex}.
   *
   * @param firstRow the one-based number in the file of the batch's first row
   */
  record Split(ParquetBatchReader.Batch batch, long firstRow, int firstIndex) {}

  private final HardwoodContext context;
  private final Path temporaryDirectory;
  private final InputFile file;
  private final ParquetFileReader reader;
  private final FileMetaData metadata;
  private final ParquetProjection projection;
  private final Header header;
  private final int splitBytes;
  private final long heapBytes;
  private final @Nullable ZeroPadding zeroPadding;

  private final AtomicLong readRowCount = new AtomicLong();
  private List<ParquetProjection.Member> selectedColumns = List.of();
  private List<SchemaNode> selectedSchemas = List.of();
  private @Nullable LongPredicate deletedRows;
  private @Nullable ParquetBatchReader batchReader;

  /** The reader of a copy with small pages, once Hardwood has refused the file's own pages. */
  private @Nullable ParquetFileReader copyReader;

  /** Kept so that every thread reports the cause. */
  private @Nullable Exception copyFailure;

  /** The rows that the current {@link #batchReader} has returned. */
  private long batchRowCount;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private int prefetchedSum;

  public ParquetDecoder(
      FileContent content,
      HardwoodContext context,
      int splitBytes,
      Path temporaryDirectory,
      @Nullable ZeroPadding zeroPadding)
      throws IOException {
    this.context = context;
    this.temporaryDirectory = temporaryDirectory;
    content.close();
    if (content.isCompressed()) {
      throw new IOException("Parquet needs random access, so decompress the file first");
    }
    this.splitBytes = splitBytes;
    file = content.getFile();
    reader = ParquetFileReader.open(new ParquetInput(file), context);

    metadata = reader.getFileMetaData();
    checkCodecs(metadata);
    this.zeroPadding = isFromFastparquet() ? zeroPadding : ZeroPadding.KEEP;
    heapBytes =
        DECODER_HEAP_BYTES
            + 2 * metadata.rowGroups().stream().mapToLong(RowGroup::totalByteSize).max().orElse(0);
    projection = new ParquetProjection(file, ParquetTypes.readSchema(reader).getRootNode());
    header =
        new Header(
            file.name(),
            projection.getColumns().stream().map(ParquetProjection.Member::name).toList(),
            "");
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

  public static HardwoodContext createContext() {
    HARDWOOD_LOGGER.setLevel(Level.WARNING);
    // fastparquet writes this unused, empty list without an element type in each column chunk.
    THRIFT_LOGGER.setFilter(record ->
        !String.valueOf(record.getMessage()).contains("ColumnMetaData.key_value_metadata"));
    System.getProperties()
        .putIfAbsent(
            WORKING_SET_PROPERTY,
            Long.toString(Runtime.getRuntime().maxMemory() / 100 * WORKING_SET_HEAP_PERCENT));
    System.getProperties()
        .putIfAbsent(
            ReadEngine.FETCH_AHEAD_BYTES_PROPERTY,
            Long.toString(Math.min(MAX_FETCH_AHEAD_BYTES, Runtime.getRuntime().maxMemory() / 16)));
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
  public void selectColumns(ColumnMapping mapping) throws IOException {
    selectColumns(mapping.getSelectedIndexes(header));
  }

  synchronized void selectColumns(List<Integer> indexes) throws IOException {
    selectedColumns = projection.selectColumns(indexes);
    selectedSchemas =
        selectedColumns.stream()
            .map(ParquetProjection.Member::schema)
            .filter(Objects::nonNull)
            .toList();
    if (file instanceof TableFile tableFile) {
      deletedRows = tableFile.deletes().loadDeletedRows();
    }
    if (metadata.numRows() > 0) {
      checkDecimals();
      if (!metadata.rowGroups().isEmpty() && hasLargeLists()) {
        copyReader = copyWithSmallPages();
      }
      batchReader = openBatchReader(copyReader == null ? reader : copyReader);
    }
  }

  /** Hardwood drops an invalid DECIMAL annotation, which would store the unscaled values. */
  private void checkDecimals() throws InputException {
    List<SchemaElement> leaves =
        metadata.schema().stream().filter(SchemaElement::isPrimitive).toList();
    Set<String> selectedNames = Set.copyOf(selectedSchemas.stream().map(SchemaNode::name).toList());
    for (ColumnSchema column : reader.getFileSchema().getColumns()) {
      SchemaElement leaf = leaves.get(column.columnIndex());
      String name = column.fieldPath().topLevelName();
      if (column.logicalType() == null
          && selectedNames.contains(name)
          && LeafAnnotation.effective(leaf) instanceof LogicalType.DecimalType) {
        throw new InputException(
            file.name()
                + ": column "
                + Header.quoteName(name)
                + " has an invalid type: "
                + LeafAnnotation.dropFault(leaf)
                + ". Write the file again, or omit the column with --value");
      }
    }
  }

  /** Finds the lists whose memory Hardwood allocates without comparing it with its limit. */
  private boolean hasLargeLists() throws IOException {
    Predicate<ColumnSchema> isProjected = createProjectionFilter();
    long limitBytes = WorkingSet.maxWorkingSetBytes();
    for (ColumnSchema column : reader.getFileSchema().getColumns()) {
      if (column.maxRepetitionLevel() == 0 || !isProjected.test(column)) {
        continue;
      }
      ColumnChunk chunk =
          metadata.rowGroups().stream()
              .map(rowGroup -> rowGroup.columns().get(column.columnIndex()))
              .max(Comparator.comparingLong(other -> other.metaData().numValues()))
              .orElseThrow();
      long entryCount = chunk.metaData().numValues();
      // Without an offset index, all pages of the chunk are decoded ahead of the reader.
      if (chunk.offsetIndexOffset() == null
          && chunk.metaData().totalUncompressedSize() + entryCount * Long.BYTES > limitBytes) {
        return true;
      }
      if (entryCount > limitBytes / LIST_ENTRY_BYTES
          && new ParquetPageReader(file, context, column, chunk, 0).readFirstEntryCount()
              > limitBytes / LIST_ENTRY_BYTES) {
        return true;
      }
    }
    return false;
  }

  private Predicate<ColumnSchema> createProjectionFilter() {
    Set<String> names = Set.copyOf(findProjectedNames());
    return column -> names.isEmpty() || names.contains(column.fieldPath().topLevelName());
  }

  private ParquetBatchReader openBatchReader(ParquetFileReader source) throws IOException {
    batchRowCount = 0;
    List<String> names = findProjectedNames();
    var builder =
        source
            .buildColumnReaders(
                names.isEmpty()
                    ? ColumnProjection.all()
                    : ColumnProjection.columns(names.toArray(String[]::new)))
            .batchSize(chooseBatchRowCount(source.getFileMetaData()));
    long rangeBytes = chooseRangeBytes(source.getFileMetaData());
    // Hardwood takes this limit from a system property when it builds the readers.
    synchronized (ParquetDecoder.class) {
      System.setProperty(CoalescingPolicy.MAX_SPAN_BYTES_PROPERTY, Long.toString(rangeBytes));
      return new ParquetBatchReader(
          builder.build(),
          selectedColumns,
          projection,
          new ParquetValues(FileCalendar.fromMetadata(this::findMetadata), zeroPadding));
    }
  }

  /** Hardwood holds stored ranges of all columns at once, without counting them in its limit. */
  private long chooseRangeBytes(FileMetaData source) {
    List<ColumnSchema> columns =
        reader.getFileSchema().getColumns().stream().filter(createProjectionFilter()).toList();
    long budgetBytes = WorkingSet.maxWorkingSetBytes() / RANGE_FRACTION;
    for (RowGroup rowGroup : source.rowGroups()) {
      long storedBytes =
          columns.stream()
              .mapToLong(column ->
                  rowGroup.columns().get(column.columnIndex()).metaData().totalCompressedSize())
              .map(chunkBytes -> Math.min(chunkBytes, MAX_RANGE_BYTES))
              .sum();
      if (storedBytes > budgetBytes) {
        return Math.max(MIN_RANGE_BYTES, budgetBytes / columns.size());
      }
    }
    return MAX_RANGE_BYTES;
  }

  /** Returns the next batch with unread rows, which may also have rows that were read before. */
  private ParquetBatchReader.@Nullable Batch readBatch() throws IOException {
    while (batchReader != null) {
      try {
        ParquetBatchReader.Batch batch = batchReader.readBatch();
        batchRowCount += batch == null ? 0 : batch.rowCount();
        if (batch == null || batchRowCount > readRowCount.get()) {
          return batch;
        }
      } catch (IOException | RuntimeException e) {
        if (copyReader != null || !needsCopy(String.valueOf(e.getMessage()))) {
          throw e;
        }
        batchReader.close();
        batchReader = null; // Releases its pages before the copy allocates others.
        try {
          copyReader = copyWithSmallPages();
          batchReader = openBatchReader(copyReader);
        } catch (IOException | RuntimeException failure) {
          copyFailure = failure;
        }
      }
    }
    if (copyFailure != null) {
      throw ReadFailures.describeFailure(file, copyFailure);
    }
    return null;
  }

  /** fastparquet pads its pages, which Hardwood refuses. From other writers, that is damage. */
  private boolean needsCopy(String errorMessage) {
    return errorMessage.contains(WORKING_SET_PROPERTY)
        || (errorMessage.contains("leftover bytes") && isFromFastparquet());
  }

  private boolean isFromFastparquet() {
    return ZeroPadding.isPaddingWriter(metadata.createdBy());
  }

  private ParquetFileReader copyWithSmallPages() throws IOException {
    long workingSetBytes = WorkingSet.maxWorkingSetBytes();
    long pageBytes = workingSetBytes / COPY_PAGE_FRACTION / reader.getFileSchema().getColumnCount();
    ParquetCopy copy = ParquetCopy.createFile(file.name(), temporaryDirectory);
    try {
      new ParquetPageSplitter(
              file,
              context,
              /* maxInputPageBytes= */ workingSetBytes / WORKING_SET_HEAP_PERCENT * 100,
              (int) Math.min(FileDecoder.SPLIT_BYTES, pageBytes),
              copy.openOutput())
          .copyFile(reader, createProjectionFilter());
      return ParquetFileReader.open(copy, context);
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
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
    return Optional.of(metadata.numRows() == 0 ? ColumnType.UNKNOWN : projection.getType(column));
  }

  /** Returns the columns that Hardwood must read, or an empty list for all of them. */
  private List<String> findProjectedNames() {
    // If constants supply all selected columns, one column is read for the row count.
    List<String> names =
        (selectedSchemas.isEmpty()
                ? reader.getFileSchema().getRootNode().children().subList(0, 1)
                : selectedSchemas)
            .stream().map(SchemaNode::name).toList();
    // No path of Hardwood can express a name that is empty or has a dot of its own.
    return names.stream().anyMatch(name -> name.isEmpty() || name.contains("."))
        ? List.of()
        : names;
  }

  /** Each column of a batch costs a handoff between threads, so wide files get larger batches. */
  private int chooseBatchRowCount(FileMetaData source) {
    int columnCount = Math.max(1, reader.getFileSchema().getColumnCount());
    long batchBytes =
        (long) splitBytes * Math.min(MAX_BATCH_SIZE_FACTOR, 1 + columnCount / COLUMNS_PER_SPLIT);
    long rowBytes =
        source.rowGroups().stream().mapToLong(RowGroup::totalByteSize).sum() / source.numRows();
    // The limits on counts bound the memory where a dictionary makes the stored rows small.
    int maxRowCount = Math.min(MAX_BATCH_ROW_COUNT, 1 + MAX_BATCH_VALUE_COUNT / columnCount);
    return (int) Math.min(maxRowCount, 1 + batchBytes / (1 + rowBytes));
  }

  synchronized @Nullable Split readSplit() throws IOException {
    ParquetBatchReader.Batch batch = readBatch();
    if (batch == null) {
      if (readRowCount.get() != metadata.rowGroups().stream().mapToLong(RowGroup::numRows).sum()) {
        throw new IOException("expected " + metadata.numRows() + " rows, found " + readRowCount);
      }
      return null;
    }
    long firstRow = batchRowCount - batch.rowCount() + 1;
    return new Split(batch, firstRow, (int) (readRowCount.getAndSet(batchRowCount) + 1 - firstRow));
  }

  @Override
  public boolean readNextSplit(RowOutput output) throws IOException {
    Split split = readSplit();
    if (split == null) {
      return false;
    }
    ParquetBatchReader.Batch batch = split.batch();
    long firstRow = split.firstRow();
    LongPredicate deleted = deletedRows;
    RowEncoder encoder = output.encoder();
    Field[] fields =
        encoder.getMapping().getSelectedIndexes(header).stream()
            .map(encoder::getField)
            .toArray(Field[]::new);
    ParquetColumn[] columns = batch.columns().toArray(ParquetColumn[]::new);
    for (int row = split.firstIndex(); row < batch.rowCount(); row++) {
      if (row % PREFETCH_ROW_COUNT == 0) {
        prefetchRows(columns, row, Math.min(row + PREFETCH_ROW_COUNT, batch.rowCount()));
      }
      if (deleted != null && deleted.test(firstRow - 1 + row)) {
        continue;
      }
      for (int index = 0; index < fields.length; index++) {
        columns[index].copyValue(row, fields[index]);
      }
      output.emitRow(firstRow + row);
    }
    return true;
  }

  private void prefetchRows(ParquetColumn[] columns, int start, int end) {
    int sum = 0;
    for (ParquetColumn column : columns) {
      sum += column.prefetchValues(start, end);
    }
    prefetchedSum = sum;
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
    try (reader;
        ParquetFileReader unused = copyReader) {
      if (batchReader != null) {
        batchReader.close();
      }
    }
  }
}
