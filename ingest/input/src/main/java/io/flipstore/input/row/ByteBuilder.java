package io.flipstore.input.row;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growing byte array. Not thread-safe. */
public final class ByteBuilder {
  /** {@link #appendBytes} is fastest if the source has this many bytes from the offset. */
  static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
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
    reserveBytes(Math.max(count, SHORT_COPY_BYTES));
    if (count <= SHORT_COPY_BYTES && offset <= source.length - SHORT_COPY_BYTES) {
      // A copy of constant size needs no call, and no branch that depends on the field's length.
      WORDS.set(array, length, (long) WORDS.get(source, offset));
      WORDS.set(array, length + Long.BYTES, (long) WORDS.get(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, array, length, count);
    }
    length += count;
  }

  void appendDecimal(long value) {
    reserveBytes(MAX_LONG_CHARACTERS);
    length = NumberOutput.outputLong(value, array, length);
  }

  private void reserveBytes(int count) {
    if (count > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
    }
  }
}
