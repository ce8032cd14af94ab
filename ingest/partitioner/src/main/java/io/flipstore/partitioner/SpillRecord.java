package io.flipstore.partitioner;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.flipstore.format.ValueSample;
import io.flipstore.input.RecordSink;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The layout of a record during the sort. The hash is not stored: recomputing it is cheaper than
 * writing and reading 8 more bytes.
 *
 * <pre>
 * value length (25 bits), key length (15 bits), key, value
 * </pre>
 */
public final class SpillRecord {
  public static final int HEADER_BYTES = 5;
  private static final int VALUE_LENGTH_BITS = 25;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);

  /** Receives the record at {@code offset}; the array is valid only during the call. */
  @FunctionalInterface
  public interface Consumer {
    void acceptRecord(byte[] data, int offset) throws IOException;
  }

  private SpillRecord() {}

  static void writeHeader(byte[] data, int offset, int keyLength, int valueLength) {
    long header = ((long) keyLength << VALUE_LENGTH_BITS) | valueLength;
    INT.set(data, offset, (int) header);
    data[offset + Integer.BYTES] = (byte) (header >>> Integer.SIZE);
  }

  public static int getKeyLength(byte[] data, int offset) {
    return (int) INT.get(data, offset + 1) >>> (VALUE_LENGTH_BITS - Byte.SIZE);
  }

  public static int getValueLength(byte[] data, int offset) {
    return (int) INT.get(data, offset) & ((1 << VALUE_LENGTH_BITS) - 1);
  }

  /** Returns the length of the whole record, including its header. */
  public static int getLength(byte[] data, int offset) {
    return HEADER_BYTES + getKeyLength(data, offset) + getValueLength(data, offset);
  }

  /** Passes each record of {@code chunk}, which has only whole records, to {@code sink}. */
  public static void readChunk(byte[] chunk, RecordSink sink) throws IOException {
    for (int offset = 0; offset < chunk.length; ) {
      int keyStart = offset + HEADER_BYTES;
      int keyLength = getKeyLength(chunk, offset);
      int valueLength = getValueLength(chunk, offset);
      sink.acceptRecord(
          chunk, keyStart, keyLength, chunk, keyStart + keyLength, valueLength, /* line= */ 0);
      offset = keyStart + keyLength + valueLength;
    }
  }

  public static long hashKey(HashFunction hashFunction, byte[] data, int offset) {
    return hashFunction.hashKey(data, offset + HEADER_BYTES, getKeyLength(data, offset));
  }

  public static void offerRecord(
      HashFunction hashFunction, byte[] data, int offset, ValueSample sample) {
    sample.offer(
        hashKey(hashFunction, data, offset),
        data,
        offset + HEADER_BYTES,
        getKeyLength(data, offset),
        getValueLength(data, offset));
  }

  static int compareKeys(byte[] first, int firstOffset, byte[] second, int secondOffset) {
    return Arrays.compareUnsigned(
        first,
        firstOffset + HEADER_BYTES,
        firstOffset + HEADER_BYTES + getKeyLength(first, firstOffset),
        second,
        secondOffset + HEADER_BYTES,
        secondOffset + HEADER_BYTES + getKeyLength(second, secondOffset));
  }
}
