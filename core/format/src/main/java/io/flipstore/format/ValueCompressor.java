package io.flipstore.format;

import org.jspecify.annotations.Nullable;

/** Compresses the values of records, in buffers of its own. Not thread-safe. */
final class ValueCompressor {
  private final @Nullable ValueEncoder encoder;
  private byte[] paddedValue = new byte[0];
  private byte[] record = new byte[0];

  /** An empty {@code dictionary} compresses nothing. */
  ValueCompressor(ValueDictionary dictionary) {
    encoder = dictionary.isEmpty() ? null : dictionary.getEncoder();
  }

  /**
   * Writes the key and the compressed value, which are adjacent in {@code source}, to {@link
   * #getRecord}. Returns the value's new length, or {@link ValueEncoder#NOT_ENCODED}.
   */
  int tryCompress(byte[] source, int offset, int keyLength, int valueLength) {
    if (encoder == null || valueLength > Alphabet.MAX_FIELD_BYTES) {
      return ValueEncoder.NOT_ENCODED;
    }
    if (record.length < keyLength + valueLength + Bytes.PADDING) {
      record = new byte[2 * (keyLength + valueLength) + Bytes.PADDING];
      paddedValue = new byte[record.length];
    }
    System.arraycopy(source, offset, record, 0, keyLength);
    System.arraycopy(source, offset + keyLength, paddedValue, 0, valueLength);
    return encoder.tryEncode(paddedValue, valueLength, record, keyLength);
  }

  /** Returns the number of bytes that {@code value} occupies in a file. */
  int getStoredLength(byte[] value) {
    int length = tryCompress(value, 0, 0, value.length);
    return length == ValueEncoder.NOT_ENCODED ? value.length : length;
  }

  byte[] getRecord() {
    return record;
  }
}
