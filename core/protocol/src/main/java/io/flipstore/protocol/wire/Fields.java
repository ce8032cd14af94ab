package io.flipstore.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** The variable-length field encodings of the wire protocol. */
public final class Fields {
  private static final int VARLONG_BITS = 49;

  private Fields() {}

  /** Writes a non-negative number, seven bits per byte, lowest bits first. */
  public static void writeVarint(ByteBuf out, int value) {
    int remaining = value;
    for (; (remaining & ~0x7F) != 0; remaining >>>= 7) {
      out.writeByte(remaining | 0x80);
    }
    out.writeByte(remaining);
  }

  public static int readVarint(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < Integer.SIZE && in.isReadable(); shift += 7) {
      byte next = in.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0 && value <= Integer.MAX_VALUE) {
        return (int) value;
      }
    }
    throw new ProtocolException("Varint is truncated or exceeds 31 bits");
  }

  /** Writes a non-negative number like {@link #writeVarint}. It saturates at 49 bits. */
  static void writeVarlong(ByteBuf out, long value) {
    long remaining = Math.min(value, (1L << VARLONG_BITS) - 1);
    for (; remaining > 0x7F; remaining >>>= 7) {
      out.writeByte((int) remaining | 0x80);
    }
    out.writeByte((int) remaining & 0x7F);
  }

  static long readVarlong(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < VARLONG_BITS && in.isReadable(); shift += 7) {
      byte next = in.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new ProtocolException("Varint is truncated or exceeds " + VARLONG_BITS + " bits");
  }

  /** Reads the count of following elements of at least one byte each, so it is safe to allocate. */
  public static int readCount(ByteBuf in) {
    int count = readVarint(in);
    requireBytes(in, count);
    return count;
  }

  public static void writeByteArray(ByteBuf out, byte[] bytes) {
    writeVarint(out, bytes.length);
    out.writeBytes(bytes);
  }

  public static byte[] readByteArray(ByteBuf in) {
    byte[] bytes = new byte[readCount(in)];
    in.readBytes(bytes);
    return bytes;
  }

  public static void writeString(ByteBuf out, String text) {
    writeByteArray(out, text.getBytes(UTF_8));
  }

  public static String readString(ByteBuf in) {
    return new String(readByteArray(in), UTF_8);
  }

  @SuppressWarnings("EnumOrdinal") // Each enum on the wire documents its ordinals as fixed.
  public static void writeEnum(ByteBuf out, Enum<?> constant) {
    out.writeByte(constant.ordinal());
  }

  public static <E extends Enum<E>> E readEnum(ByteBuf in, E[] constants) {
    requireBytes(in, 1);
    return decodeEnum(in.readUnsignedByte(), constants);
  }

  static <E extends Enum<E>> E decodeEnum(int code, E[] constants) {
    if (code >= constants.length) {
      throw new ProtocolException(
          "Unknown " + constants[0].getDeclaringClass().getSimpleName() + " code " + code);
    }
    return constants[code];
  }

  static void requireBytes(ByteBuf in, int byteCount) {
    if (in.readableBytes() < byteCount) {
      throw new ProtocolException(
          "Truncated field: expected " + byteCount + " bytes, found " + in.readableBytes());
    }
  }
}
