package io.flipstore.format;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.lang.invoke.MethodHandles.byteBufferViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/** Little-endian access to arrays and buffers, whatever a buffer's own byte order is. */
final class Bytes {
  /** Word-wise accesses may touch this many bytes past the end of a field. */
  static final int PADDING = Long.BYTES;

  private static final VarHandle ARRAY_LONG = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final VarHandle LONG = byteBufferViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final VarHandle INT = byteBufferViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle CHAR = byteBufferViewVarHandle(char[].class, LITTLE_ENDIAN);

  private Bytes() {}

  static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN);
  }

  static long getLong(byte[] array, int offset) {
    return (long) ARRAY_LONG.get(array, offset);
  }

  static long getLong(ByteBuffer buffer, int offset) {
    return (long) LONG.get(buffer, offset);
  }

  static void putLong(byte[] array, int offset, long value) {
    ARRAY_LONG.set(array, offset, value);
  }

  static int getInt(ByteBuffer buffer, int offset) {
    return (int) INT.get(buffer, offset);
  }

  static int getUnsignedShort(ByteBuffer buffer, int offset) {
    return (char) CHAR.get(buffer, offset);
  }

  /** Returns at least 57 bits that start {@code bitOffset} bits after {@code offset}. */
  static long getBits(ByteBuffer buffer, int offset, int bitOffset) {
    return getLong(buffer, offset + (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  /** Stores up to 57 bits, {@code bitOffset} bits after {@code offset}, in zeroed memory. */
  static void putBits(byte[] array, int offset, int bitOffset, long bits) {
    int index = offset + (bitOffset >>> 3);
    putLong(array, index, getLong(array, index) | (bits << (bitOffset & 7)));
  }

  /** Returns a mask of the lowest {@code bitCount} bits, which must be under 64. */
  static long getMask(int bitCount) {
    return (1L << bitCount) - 1;
  }

  static int getBitWidth(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }

  /** Compares {@code length} bytes. Both sides need {@link #PADDING}. */
  static boolean isEqual(ByteBuffer buffer, int offset, byte[] array, int length) {
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      if (getLong(buffer, offset + index) != getLong(array, index)) {
        return false;
      }
    }
    long difference = getLong(buffer, offset + index) ^ getLong(array, index);
    return (difference & getMask((length - index) * Byte.SIZE)) == 0;
  }
}
