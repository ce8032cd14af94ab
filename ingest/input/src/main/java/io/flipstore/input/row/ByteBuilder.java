package io.flipstore.input.row;

import java.util.Arrays;

/** A reusable, growing byte array. Not thread-safe. */
public final class ByteBuilder {
  private static final int MAX_LONG_CHARACTERS = 20;

  private byte[] array = new byte[64];
  private int length;

  /** Returns the backing array, which the next append may replace. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  public void appendByte(int value) {
    reserveBytes(1);
    array[length++] = (byte) value;
  }

  public void appendBytes(byte[] source) {
    appendBytes(source, 0, source.length);
  }

  public void appendBytes(byte[] source, int offset, int count) {
    reserveBytes(count);
    System.arraycopy(source, offset, array, length, count);
    length += count;
  }

  void appendDecimal(long value) {
    reserveBytes(MAX_LONG_CHARACTERS);
    int end = length + MAX_LONG_CHARACTERS;
    int start = end;
    // Negative arithmetic also covers Long.MIN_VALUE.
    long remaining = value < 0 ? value : -value;
    do {
      array[--start] = (byte) ('0' - remaining % 10);
      remaining /= 10;
    } while (remaining != 0);
    if (value < 0) {
      array[--start] = '-';
    }
    appendBytes(array, start, end - start);
  }

  private void reserveBytes(int count) {
    if (count > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
    }
  }
}
