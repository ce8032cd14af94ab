package io.flipstore.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.commons.io.EndianUtils;
import org.jspecify.annotations.Nullable;

/** Converts the values of one Parquet page to the PLAIN encoding, one at a time. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class ParquetPageValues {
  /** Writes the next value that is not null. A boolean takes one byte, 0 or 1. */
  interface ValueCopier {
    void copyValue(OutputStream output) throws IOException;
  }

  /** PLAIN entries, and the offset of each entry and of their end. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are not compared.
  record Dictionary(byte[] entries, int[] offsets) {}

  private final ColumnSchema column;

  /** A little-endian view of a whole array, positioned at the next value. */
  private final ByteBuffer page;

  private byte[] previousValue = new byte[0];

  ParquetPageValues(ColumnSchema column, ByteBuffer page) {
    this.column = column;
    this.page = page;
  }

  Dictionary readDictionary(int entryCount) {
    int[] offsets = new int[Objects.checkIndex(entryCount, page.remaining() + 1) + 1];
    for (int index = 1; index <= entryCount; index++) {
      skipBytes(getPlainLength());
      offsets[index] = page.position();
    }
    return new Dictionary(page.array(), offsets);
  }

  /** {@code valueCount} excludes nulls, and is positive. */
  ValueCopier createCopier(Encoding encoding, int valueCount, @Nullable Dictionary dictionary)
      throws IOException {
    return switch (encoding) {
      case PLAIN ->
          column.type() == PhysicalType.BOOLEAN
              ? createBitCopier(valueCount)
              : output -> copyBytes(getPlainLength(), output);
      case RLE -> createBooleanRunCopier();
      case PLAIN_DICTIONARY, RLE_DICTIONARY ->
          createDictionaryCopier(requireNonNull(dictionary, "the dictionary page is missing"));
      case DELTA_BINARY_PACKED -> {
        DeltaBinaryPackedDecoder numbers = readDeltas(valueCount);
        yield column.type() == PhysicalType.INT64
            ? output -> EndianUtils.writeSwappedLong(output, numbers.readLong())
            : output -> EndianUtils.writeSwappedInteger(output, (int) numbers.readLong());
      }
      case DELTA_LENGTH_BYTE_ARRAY -> {
        DeltaBinaryPackedDecoder lengths = readDeltas(valueCount);
        yield output -> {
          int length = (int) lengths.readLong();
          EndianUtils.writeSwappedInteger(output, length);
          copyBytes(length, output);
        };
      }
      case DELTA_BYTE_ARRAY -> {
        DeltaBinaryPackedDecoder prefixLengths = readDeltas(valueCount);
        DeltaBinaryPackedDecoder suffixLengths = readDeltas(valueCount);
        yield output ->
            copyDeltaValue((int) prefixLengths.readLong(), (int) suffixLengths.readLong(), output);
      }
      case BYTE_STREAM_SPLIT -> createStreamCopier(valueCount);
      default -> throw new IOException("a large page has the unsupported encoding " + encoding);
    };
  }

  private ValueCopier createBitCopier(int valueCount) {
    int start = skipBytes((valueCount - 1) / Byte.SIZE + 1);
    int[] nextIndex = new int[1];
    return output -> {
      int index = nextIndex[0]++;
      output.write((page.get(start + index / Byte.SIZE) >> (index % Byte.SIZE)) & 1);
    };
  }

  private ValueCopier createBooleanRunCopier() throws IOException {
    if (column.type() != PhysicalType.BOOLEAN) {
      throw new IOException("the encoding RLE is invalid for values of type " + column.type());
    }
    int length = page.getInt();
    RleBitPackingHybridDecoder booleans =
        new RleBitPackingHybridDecoder(page.array(), skipBytes(length), length, /* bitWidth= */ 1);
    int[] value = new int[1];
    return output -> {
      booleans.readInts(value, 0, 1);
      output.write(value[0] & 1);
    };
  }

  private ValueCopier createDictionaryCopier(Dictionary dictionary) {
    int bitWidth = page.get();
    RleBitPackingHybridDecoder indexes =
        new RleBitPackingHybridDecoder(page.array(), page.position(), page.remaining(), bitWidth);
    int[] index = new int[1];
    return output -> {
      indexes.readInts(index, 0, 1);
      int start = dictionary.offsets()[index[0]];
      int length = dictionary.offsets()[index[0] + 1] - start;
      checkLength(length - Integer.BYTES);
      output.write(dictionary.entries(), start, length);
    };
  }

  private ValueCopier createStreamCopier(int valueCount) throws IOException {
    int width = getPlainLength();
    if (page.remaining() != (long) width * valueCount) {
      throw new IOException(
          "expected " + valueCount + " values of " + width + " bytes, found " + page.remaining());
    }
    return output -> {
      int start = skipBytes(1);
      for (int stream = 0; stream < width; stream++) {
        output.write(page.get(start + stream * valueCount));
      }
    };
  }

  private void copyDeltaValue(int prefixLength, int suffixLength, OutputStream output)
      throws IOException {
    Objects.checkIndex(prefixLength, previousValue.length + 1);
    int suffixStart = skipBytes(suffixLength);
    checkLength(prefixLength + suffixLength);
    previousValue = Arrays.copyOf(previousValue, prefixLength + suffixLength);
    page.get(suffixStart, previousValue, prefixLength, suffixLength);
    if (column.type() == PhysicalType.BYTE_ARRAY) {
      EndianUtils.writeSwappedInteger(output, previousValue.length);
    }
    output.write(previousValue);
  }

  /** Each repetition of an oversized value would otherwise be written before a row is refused. */
  private static void checkLength(int length) throws IOException {
    if (length > Limits.MAX_VALUE_BYTES) {
      throw new IOException(
          "a value has " + length + " bytes; the limit is " + Limits.MAX_VALUE_BYTES);
    }
  }

  /** Returns a decoder of the next {@code count} integers, and moves past them. */
  private DeltaBinaryPackedDecoder readDeltas(int count) {
    DeltaBinaryPackedDecoder decoder =
        new DeltaBinaryPackedDecoder(page.array(), page.position(), page.limit());
    decoder.skip(count);
    page.position(decoder.getPos());
    return decoder.copy();
  }

  private int getPlainLength() {
    return switch (column.type()) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> Integer.BYTES + Long.BYTES;
      case FIXED_LEN_BYTE_ARRAY -> column.typeLength();
      case BYTE_ARRAY ->
          Integer.BYTES + Objects.checkIndex(page.getInt(page.position()), page.remaining());
      case BOOLEAN -> throw new IllegalArgumentException("a BOOLEAN has no whole bytes");
    };
  }

  private void copyBytes(int length, OutputStream output) throws IOException {
    output.write(page.array(), skipBytes(length), length);
  }

  /** Returns the position of the skipped bytes. */
  private int skipBytes(int length) {
    int start = Objects.checkFromIndexSize(page.position(), length, page.limit());
    page.position(start + length);
    return start;
  }
}
