package io.flipstore.input.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftTruncatedException;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.schema.ColumnSchema;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Decompresses the pages of one column chunk, one at a time. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class ParquetPageReader {
  private static final int INITIAL_HEADER_BYTES = 1024;

  /**
   * @param entryCount the number of values, nulls and empty lists
   * @param values a little-endian view of a whole array, positioned at the first value
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are not compared.
  record DataPage(
      int entryCount,
      byte[] repetitionLevels,
      byte[] definitionLevels,
      Encoding encoding,
      ByteBuffer values) {}

  private final ParquetInput input;
  private final HardwoodContextImpl context;
  private final ColumnSchema column;
  private final CompressionCodec codec;
  private final long maxPageBytes;
  private final long endOffset;
  private long offset;
  private ParquetPageValues.@Nullable Dictionary dictionary;

  /** {@code maxPageBytes} limits the sum of a page's stored and decompressed sizes. */
  ParquetPageReader(
      InputFile file,
      HardwoodContext context,
      ColumnSchema column,
      ColumnChunk chunk,
      long maxPageBytes) {
    input = new ParquetInput(file);
    this.context = HardwoodContextImpl.of(context);
    this.column = column;
    this.maxPageBytes = maxPageBytes;
    codec = chunk.metaData().codec();
    offset = chunk.chunkStartOffset();
    endOffset = offset + chunk.metaData().totalCompressedSize();
  }

  ParquetPageValues.@Nullable Dictionary getDictionary() {
    return dictionary;
  }

  /** Returns the number of entries of the first data page, without reading any page's content. */
  int readFirstEntryCount() throws IOException {
    PageHeader header = readHeader();
    while (header.type() != PageType.DATA_PAGE && header.type() != PageType.DATA_PAGE_V2) {
      offset += header.compressedPageSize();
      header = readHeader();
    }
    return header.type() == PageType.DATA_PAGE
        ? header.dataPageHeader().numValues()
        : header.dataPageHeaderV2().numValues();
  }

  /** Reads up to the next data page, which must exist. */
  DataPage readDataPage() throws IOException {
    while (true) {
      PageHeader header = readHeader();
      ByteBuffer stored = readStoredBytes(header);
      int length = header.uncompressedPageSize();
      if (header.type() == PageType.DICTIONARY_PAGE) {
        dictionary =
            new ParquetPageValues(column, decompressBytes(codec, stored, length))
                .readDictionary(header.dictionaryPageHeader().numValues());
      } else if (header.type() == PageType.DATA_PAGE) {
        DataPageHeader data = header.dataPageHeader();
        ByteBuffer page = decompressBytes(codec, stored, length);
        return new DataPage(
            data.numValues(),
            readLevels(page, column.maxRepetitionLevel(), data.repetitionLevelEncoding()),
            readLevels(page, column.maxDefinitionLevel(), data.definitionLevelEncoding()),
            data.encoding(),
            page);
      } else if (header.type() == PageType.DATA_PAGE_V2) {
        DataPageHeaderV2 data = header.dataPageHeaderV2();
        int valueBytes =
            length - data.repetitionLevelsByteLength() - data.definitionLevelsByteLength();
        return new DataPage(
            data.numValues(),
            readBytes(stored, data.repetitionLevelsByteLength()),
            readBytes(stored, data.definitionLevelsByteLength()),
            data.encoding(),
            // Writers store no values either as no bytes or as an empty compressed block.
            valueBytes == 0
                ? ByteBuffer.allocate(0)
                : decompressBytes(
                    data.isCompressed() ? codec : CompressionCodec.UNCOMPRESSED,
                    stored,
                    valueBytes));
      }
    }
  }

  /** A header has no length field, and its statistics can be as large as two values. */
  private PageHeader readHeader() throws IOException {
    for (int length = INITIAL_HEADER_BYTES; ; length = Math.multiplyExact(length, 4)) {
      ThriftCompactReader reader =
          new ThriftCompactReader(
              input.readRange(offset, (int) Math.min(length, endOffset - offset)));
      try {
        PageHeader header = PageHeaderReader.read(reader);
        offset += reader.getBytesRead();
        return header;
      } catch (ThriftTruncatedException e) {
        if (length >= endOffset - offset) {
          throw e;
        }
      }
    }
  }

  private ByteBuffer readStoredBytes(PageHeader header) throws IOException {
    long pageBytes = (long) header.compressedPageSize() + header.uncompressedPageSize();
    if (header.compressedPageSize() > endOffset - offset) {
      throw new IOException("the page at offset " + offset + " extends past its column chunk");
    }
    if (pageBytes > maxPageBytes) {
      throw new IOException(
          "a page needs "
              + pageBytes
              + " bytes to decode, more than the limit of "
              + maxPageBytes
              + ReadFailures.HEAP_HINT);
    }
    ByteBuffer stored = input.readRange(offset, header.compressedPageSize());
    if (header.crc() != null && header.crc() != computeChecksum(stored.array())) {
      throw new IOException("the page at offset " + offset + " fails its CRC check");
    }
    offset += header.compressedPageSize();
    return stored;
  }

  static int computeChecksum(byte[] page) {
    CRC32 checksum = new CRC32();
    checksum.update(page);
    return (int) checksum.getValue();
  }

  private ByteBuffer decompressBytes(CompressionCodec pageCodec, ByteBuffer stored, int length) {
    byte[] bytes =
        context.decode(buffers ->
            context
                .decompressorFactory()
                .getDecompressor(pageCodec)
                .decompress(stored, length, new byte[length], buffers));
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  private static byte[] readLevels(ByteBuffer page, int maxLevel, Encoding encoding)
      throws IOException {
    if (maxLevel > 0 && encoding != Encoding.RLE) {
      throw new IOException("a large page has levels of the unsupported encoding " + encoding);
    }
    return readBytes(page, maxLevel == 0 ? 0 : page.getInt());
  }

  private static byte[] readBytes(ByteBuffer page, int length) throws IOException {
    if (length < 0 || length > page.remaining()) {
      throw new IOException("the " + length + " bytes of levels extend past their page");
    }
    byte[] bytes = new byte[length];
    page.get(bytes);
    return bytes;
  }
}
