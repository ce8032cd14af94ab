package io.flipstore.protocol.wire;

import java.util.Arrays;

/**
 * Reads or appends the varints of {@link Fields} in a byte array. It is for runs of millions, such
 * as a routing snapshot in a JVM that has just started, where a {@code ByteBuf}'s checks dominate.
 */
public final class VarintBuffer {
  private final int limit;
  private byte[] bytes;
  private int position;

  /** Reads end at {@code limit}. Writes replace {@code bytes} with a larger array as needed. */
  public VarintBuffer(byte[] bytes, int position, int limit) {
    this.bytes = bytes;
    this.position = position;
    this.limit = limit;
  }

  public int getPosition() {
    return position;
  }

  public int readVarint() {
    long value = 0;
    for (int shift = 0; shift < Integer.SIZE && position < limit; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0 && value <= Integer.MAX_VALUE) {
        return (int) value;
      }
    }
    throw new ProtocolException("Varint is truncated or exceeds 31 bits");
  }

  public void skipVarints(int count) {
    for (int index = 0; index < count; index++) {
      readVarint();
    }
  }

  public void writeVarint(int value) {
    reserveBytes(5);
    int remaining = value;
    for (; (remaining & ~0x7F) != 0; remaining >>>= 7) {
      bytes[position++] = (byte) (remaining | 0x80);
    }
    bytes[position++] = (byte) remaining;
  }

  public void writeBytes(byte[] source, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(source, start, bytes, position, end - start);
    position += end - start;
  }

  /** Returns a copy of the bytes before the position. */
  public byte[] toBytes() {
    return Arrays.copyOf(bytes, position);
  }

  private void reserveBytes(int count) {
    if (bytes.length - position < count) {
      bytes = Arrays.copyOf(bytes, 2 * (position + count));
    }
  }
}
