package io.flipstore.protocol.wire;

import io.flipstore.protocol.Limits;
import io.netty.buffer.ByteBuf;

/**
 * The frame layout of the lookup protocol. Numbers are big-endian. Requests are pipelined and
 * replies arrive in any order, matched by request id; id 0 marks a frame about the whole
 * connection.
 *
 * <pre>
 *  0            4      5            9
 * +------------+------+------------+---------
 * | frame size | type | request id | payload
 * +------------+------+------------+---------
 *
 *  9         17         25
 * +---------+----------+-----
 * | version | build id | key                   payload of LOOKUP
 * +---------+----------+-----
 * </pre>
 *
 * <p>The frame size includes the header. The build id is the result of {@link
 * io.flipstore.protocol.BuildId#getQualifiedId}, so it names the table too. The {@code get} methods
 * take the index of the frame's first byte and allocate nothing.
 */
public final class Frames {
  public static final int PROTOCOL_VERSION = 1;
  public static final int CONNECTION_REQUEST_ID = 0;

  private static final int TYPE_OFFSET = 4;
  private static final int REQUEST_ID_OFFSET = 5;
  public static final int HEADER_BYTES = 9;
  private static final int LOOKUP_VERSION_OFFSET = 9;
  private static final int LOOKUP_BUILD_ID_OFFSET = 17;
  public static final int LOOKUP_KEY_OFFSET = 25;

  public static final int MAX_REQUEST_BYTES = LOOKUP_KEY_OFFSET + Limits.MAX_KEY_BYTES;
  public static final int MAX_REPLY_BYTES = HEADER_BYTES + Limits.MAX_VALUE_BYTES;

  private static final FrameType[] TYPES = FrameType.values();

  private Frames() {}

  /**
   * Returns the size of the frame at {@code in}'s reader index, or 0 if it has not fully arrived.
   *
   * @throws ProtocolException if the size is below the header's or above {@code maxFrameBytes}
   */
  public static int getCompleteFrameSize(ByteBuf in, int maxFrameBytes) {
    if (in.readableBytes() < Integer.BYTES) {
      return 0;
    }
    int size = in.getInt(in.readerIndex());
    if (size < HEADER_BYTES || size > maxFrameBytes) {
      throw new ProtocolException(
          "Frame size "
              + size
              + " is outside "
              + HEADER_BYTES
              + ".."
              + maxFrameBytes
              + "; check that the address is a lookup port and that both ends agree on TLS");
    }
    return in.readableBytes() < size ? 0 : size;
  }

  public static FrameType getType(ByteBuf in, int frameIndex) {
    return Fields.decodeEnum(in.getUnsignedByte(frameIndex + TYPE_OFFSET), TYPES);
  }

  public static int getRequestId(ByteBuf in, int frameIndex) {
    return in.getInt(frameIndex + REQUEST_ID_OFFSET);
  }

  /** Returns a view of the payload, valid as long as {@code in} is. */
  public static ByteBuf slicePayload(ByteBuf in, int frameIndex) {
    return in.slice(frameIndex + HEADER_BYTES, in.getInt(frameIndex) - HEADER_BYTES);
  }

  /** Writes a header, which is a whole frame if {@code payloadBytes} is 0. */
  public static void writeHeader(ByteBuf out, FrameType type, int requestId, int payloadBytes) {
    out.writeInt(HEADER_BYTES + payloadBytes);
    Fields.writeEnum(out, type);
    out.writeInt(requestId);
  }

  public static void writeLookup(
      ByteBuf out, int requestId, long version, long buildId, byte[] key) {
    writeHeader(out, FrameType.LOOKUP, requestId, LOOKUP_KEY_OFFSET - HEADER_BYTES + key.length);
    out.writeLong(version).writeLong(buildId).writeBytes(key);
  }

  /** Returns the key length of a LOOKUP frame. Call it first: it checks the frame's size. */
  public static int getLookupKeyLength(int frameSize) {
    if (frameSize < LOOKUP_KEY_OFFSET) {
      throw new ProtocolException(
          "LOOKUP frame has " + frameSize + " bytes, expected at least " + LOOKUP_KEY_OFFSET);
    }
    return frameSize - LOOKUP_KEY_OFFSET;
  }

  public static long getLookupVersion(ByteBuf in, int frameIndex) {
    return in.getLong(frameIndex + LOOKUP_VERSION_OFFSET);
  }

  public static long getLookupBuildId(ByteBuf in, int frameIndex) {
    return in.getLong(frameIndex + LOOKUP_BUILD_ID_OFFSET);
  }

  /** Writes a SUBSCRIBE frame for a client that holds {@code revision}, or 0 for none. */
  public static void writeSubscribe(ByteBuf out, long revision) {
    writeHeader(out, FrameType.SUBSCRIBE, CONNECTION_REQUEST_ID, Long.BYTES);
    out.writeLong(revision);
  }

  public static long readSubscribeRevision(ByteBuf payload) {
    Fields.requireBytes(payload, Long.BYTES);
    return payload.readLong();
  }

  /** Writes a frame whose payload {@code payloadWriter} appends to {@code out}. */
  static void writeFrame(ByteBuf out, FrameType type, int requestId, Runnable payloadWriter) {
    int frameIndex = out.writerIndex();
    writeHeader(out, type, requestId, 0);
    payloadWriter.run();
    out.setInt(frameIndex, out.writerIndex() - frameIndex);
  }

  public static void checkProtocolVersion(int actualVersion) {
    if (actualVersion != PROTOCOL_VERSION) {
      throw new ProtocolException(
          "Unsupported wire protocol version " + actualVersion + ", expected " + PROTOCOL_VERSION);
    }
  }
}
