package io.flipstore.input.avro;

import static org.apache.avro.file.DataFileConstants.SYNC_SIZE;

import io.flipstore.input.decoder.FileCalendar;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.file.Decompression;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.Optional;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.TeeInputStream;
import org.apache.commons.io.output.UnsynchronizedByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an Avro container file. A split is the file header followed by a run of stored blocks,
 * which is itself a valid container, so decompression and decoding run in parallel.
 */
public final class AvroDecoder implements FileDecoder {
  private final FileContent content;
  private final int splitBytes;
  private final byte[] fileHeader;
  private final Header header;
  private final Schema schema;
  private final AvroValues values;
  private final byte[] copyBuffer = new byte[DataFileConstants.DEFAULT_SYNC_INTERVAL];
  private long nextRow = 1;

  private record Blocks(InputStream stream, long firstRow, long rowCount, int emptyBlockCount) {}

  public AvroDecoder(FileContent content, int splitBytes) throws IOException {
    this.content = content;
    this.splitBytes = splitBytes;
    fileHeader = readFileHeader(content.getStream());
    try (DataFileStream<GenericRecord> container = openContainer(InputStream.nullInputStream())) {
      schema = container.getSchema();
      values = new AvroValues(FileCalendar.fromMetadata(container::getMetaString));
      if (schema.getType() != Schema.Type.RECORD || schema.getFields().isEmpty()) {
        throw new IOException(
            "expected Avro records with fields, found type " + schema.getType().getName());
      }
      header =
          new Header(
              content.getFile().name(),
              schema.getFields().stream().map(Schema.Field::name).toList(),
              "");
    }
  }

  @Override
  public Header getHeader() {
    return header;
  }

  @Override
  public void selectColumns(ColumnMapping mapping) {}

  @Override
  public Optional<ColumnType> findColumnType(int column) {
    return Optional.of(AvroTypes.getType(schema.getFields().get(column).schema()));
  }

  @Override
  public boolean readNextSplit(RowOutput output) throws IOException {
    Blocks blocks = readBlocks();
    if (blocks == null) {
      return false;
    }
    int[] columns =
        output.encoder().getMapping().getSelectedIndexes(header).stream()
            .mapToInt(Integer::intValue)
            .toArray();
    try (DataFileStream<GenericRecord> container = openContainer(blocks.stream())) {
      GenericRecord record = null;
      for (long index = 0; index < blocks.rowCount(); index++) {
        // hasNext also returns false once for each block without rows.
        for (int skipped = 0;
            !container.hasNext() && skipped < blocks.emptyBlockCount();
            skipped++) {}
        record = container.next(record);
        for (int column : columns) {
          values.copyValue(record.get(column), output.encoder().getField(column));
        }
        output.emitRow(blocks.firstRow() + index);
      }
      // The container compares a block's row count with its size only when it moves past the block.
      for (int index = 0; index <= blocks.emptyBlockCount(); index++) {
        if (container.hasNext()) {
          throw new IOException("an Avro block has more rows than its row count");
        }
      }
    }
    return true;
  }

  @Override
  public long getConsumedBytes() {
    return content.getConsumedBytes();
  }

  @Override
  public void close() throws IOException {
    content.close();
  }

  // DataFileStream would treat a truncated last block as the end of the file.
  private synchronized @Nullable Blocks readBlocks() throws IOException {
    // Unlike the JDK's, this stream is not copied when it grows or is read.
    UnsynchronizedByteArrayOutputStream blocks =
        UnsynchronizedByteArrayOutputStream.builder()
            .setBufferSize(splitBytes + 2 * copyBuffer.length)
            .get();
    InputStream input = new TeeInputStream(content.getStream(), blocks);
    BinaryDecoder decoder = createUnbufferedDecoder(input);
    long firstRow = nextRow;
    int emptyBlockCount = 0;
    while (blocks.size() < splitBytes
        && Decompression.peekSignature(content.getStream()).length > 0) {
      long rowCount = decoder.readLong();
      long blockBytes = decoder.readLong();
      if (rowCount < 0 || blockBytes < 0 || blockBytes > Integer.MAX_VALUE / 2) {
        throw new IOException(
            "invalid Avro block: " + rowCount + " rows in " + blockBytes + " bytes");
      }
      nextRow += rowCount;
      emptyBlockCount += rowCount == 0 ? 1 : 0;
      IOUtils.skipFully(input, blockBytes, () -> copyBuffer);
      checkSyncMarker(decoder);
    }
    return blocks.size() == 0
        ? null
        : new Blocks(blocks.toInputStream(), firstRow, nextRow - firstRow, emptyBlockCount);
  }

  /** Zero bytes parse as blocks without rows, which the container would never read or check. */
  private void checkSyncMarker(BinaryDecoder decoder) throws IOException {
    decoder.readFixed(copyBuffer, 0, SYNC_SIZE);
    if (!Arrays.equals(
        copyBuffer, 0, SYNC_SIZE, fileHeader, fileHeader.length - SYNC_SIZE, fileHeader.length)) {
      throw new IOException(
          "Invalid sync marker after a block; the file is damaged or filled with zero bytes");
    }
  }

  private DataFileStream<GenericRecord> openContainer(InputStream blocks) throws IOException {
    return new DataFileStream<>(
        new SequenceInputStream(new ByteArrayInputStream(fileHeader), blocks),
        AvroValues.createDatumReader());
  }

  private static byte[] readFileHeader(InputStream stream) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    InputStream input = new TeeInputStream(stream, bytes);
    if (!Arrays.equals(input.readNBytes(DataFileConstants.MAGIC.length), DataFileConstants.MAGIC)) {
      throw new IOException("not an Avro container file");
    }
    BinaryDecoder decoder = createUnbufferedDecoder(input);
    for (long entryCount = decoder.readMapStart(); entryCount > 0; entryCount = decoder.mapNext()) {
      for (long index = 0; index < entryCount; index++) {
        decoder.readString();
        decoder.readBytes(null);
      }
    }
    decoder.readFixed(new byte[SYNC_SIZE]);
    return bytes.toByteArray();
  }

  private static BinaryDecoder createUnbufferedDecoder(InputStream input) {
    return DecoderFactory.get().directBinaryDecoder(input, null);
  }
}
