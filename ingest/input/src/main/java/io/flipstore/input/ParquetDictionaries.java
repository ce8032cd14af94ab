package io.flipstore.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary.ByteArrayDictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Measures the dictionary values of a Parquet file. The footer counts each once, but a decoded
 * batch has a copy for every row. Hardwood reads dictionaries only in its internal classes.
 */
record ParquetDictionaries(
    dev.hardwood.InputFile file, FileSchema schema, HardwoodContext context) {
  /** Also fits the statistics of a data page, in case the declared dictionary is absent. */
  private static final int MAX_HEADER_BYTES = 16 * 1024;

  private static final Set<Encoding> ENCODINGS =
      Set.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);
  private static final Set<PhysicalType> BYTE_ARRAY_TYPES =
      Set.of(PhysicalType.BYTE_ARRAY, PhysicalType.FIXED_LEN_BYTE_ARRAY);

  /**
   * Returns the size of a row that has the longest value of every dictionary, and lists of average
   * length.
   *
   * @param isColumnRead tests the name of a top-level column
   */
  long measureMaxRowBytes(List<RowGroup> rowGroups, Predicate<String> isColumnRead) {
    // The streams are parallel because each read of a remote file is a request.
    return rowGroups.parallelStream()
        .filter(rowGroup -> rowGroup.numRows() > 0)
        .mapToLong(rowGroup ->
            IntStream.range(0, rowGroup.columns().size())
                .parallel()
                .filter(index ->
                    isColumnRead.test(getMetadata(rowGroup, index).pathInSchema().topLevelName()))
                .mapToLong(index -> measureMaxBytesPerRow(rowGroup, index))
                .sum())
        .max()
        .orElse(0);
  }

  private long measureMaxBytesPerRow(RowGroup rowGroup, int columnIndex) {
    ColumnMetaData column = getMetadata(rowGroup, columnIndex);
    if (!BYTE_ARRAY_TYPES.contains(column.type())
        || Collections.disjoint(column.encodings(), ENCODINGS)) {
      return 0;
    }
    try {
      return readMaxValueBytes(column, columnIndex) * column.numValues() / rowGroup.numRows();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long readMaxValueBytes(ColumnMetaData column, int columnIndex) throws IOException {
    // Some writers omit dictionaryPageOffset, and give the dictionary's offset as dataPageOffset.
    Long declaredOffset = column.dictionaryPageOffset();
    long offset =
        declaredOffset != null && declaredOffset > 0 ? declaredOffset : column.dataPageOffset();
    ThriftCompactReader headerReader =
        new ThriftCompactReader(
            file.readRange(offset, (int) Math.min(MAX_HEADER_BYTES, file.length() - offset)));
    PageHeader header = PageHeaderReader.read(headerReader);
    ByteBuffer page =
        file.readRange(
            offset,
            (int)
                Math.min(
                    (long) headerReader.getBytesRead() + header.compressedPageSize(),
                    file.length() - offset));
    return DictionaryParser.parse(
                page, schema.getColumn(columnIndex), column, (HardwoodContextImpl) context)
            instanceof ByteArrayDictionary dictionary
        ? Arrays.stream(dictionary.values()).mapToInt(value -> value.length).max().orElse(0)
        : 0;
  }

  private static ColumnMetaData getMetadata(RowGroup rowGroup, int columnIndex) {
    return rowGroup.columns().get(columnIndex).metaData();
  }
}
