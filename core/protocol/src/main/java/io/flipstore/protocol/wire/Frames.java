package io.flipstore.protocol.wire;

import io.flipstore.protocol.Limits;
import io.flipstore.protocol.fields.FieldSelection;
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
 *  9         17         25   -9        -5         -1
 * +---------+----------+-----+---------+----------+------+
 * | version | build id | key | timeout | max wait | lane |   payload of TIMED_LOOKUP;
 * +---------+----------+-----+---------+----------+------+   times are in microseconds
 * </pre>
 *
 * <p>The high four bits of the lane byte are flags, which release 0.4.0 rejects. With {@link
 * #ORIGIN_FLAG}, a caller id (64 bits) and a count of cached answers (32 bits) follow the key. With
 * {@link #FIELDS_FLAG}, a {@link FieldSelection} and its length (16 bits) precede those.
 *
 * <p>The frame size includes the header. The build id is the result of {@link
 * io.flipstore.protocol.BuildId#getQualifiedId}, so it names the table too. The {@code get} methods
 * take the index of the frame's first byte and allocate nothing.
 */
public final class Frames {
  public static final int PROTOCOL_VERSION = 2;

  public static final int CONNECTION_REQUEST_ID = 0;

  /**
   * The byte with which a client opens a connection for {@link Lane#LARGE_VALUE}. The server
   * returns it, and then TLS or the first frame follows. Neither of those starts with this byte.
   */
  public static final byte LARGE_VALUE_PREFACE = 'L';

  private static final int TYPE_OFFSET = 4;
  private static final int REQUEST_ID_OFFSET = 5;
  public static final int HEADER_BYTES = 9;
  private static final int LOOKUP_VERSION_OFFSET = 9;
  private static final int LOOKUP_BUILD_ID_OFFSET = 17;
  public static final int LOOKUP_KEY_OFFSET = 25;

  // From the end of a TIMED_LOOKUP frame.
  private static final int TIMEOUT_OFFSET = -9;
  private static final int MAX_WAIT_OFFSET = -5;
  private static final int LANE_OFFSET = -1;
  private static final int TRAILER_BYTES = 9;
  private static final int CALLER_ID_OFFSET = -21;
  private static final int CACHED_COUNT_OFFSET = -13;
  static final int ORIGIN_BYTES = 12;

  private static final int LANE_MASK = 0x0F;
  private static final int ORIGIN_FLAG = 0x80;
  private static final int FIELDS_FLAG = 0x20;
  private static final int DETAILS_FLAG = 0x40;

  /** The bytes of a {@link FrameType#DETAILED_VALUE} frame before its value. */
  public static final int DETAILED_HEADER_BYTES = HEADER_BYTES + AnswerDetails.BYTES;

  public static final int MAX_REQUEST_BYTES =
      LOOKUP_KEY_OFFSET + Limits.MAX_KEY_BYTES + ORIGIN_BYTES + TRAILER_BYTES;
  public static final int MAX_REPLY_BYTES = HEADER_BYTES + Limits.MAX_VALUE_BYTES;

  /**
   * A server sends {@link FrameType#PENDING} once a lookup has waited about this long for a disk.
   */
  public static final long PENDING_DELAY_NANOS = 25_000_000;

  /** It repeats the frame at this interval while the lookup waits. */
  public static final long PENDING_INTERVAL_NANOS = 100_000_000;

  private static final FrameType[] TYPES = FrameType.values();
  private static final Lane[] LANES = Lane.values();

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

  /**
   * Writes a TIMED_LOOKUP frame.
   *
   * @param timeoutNanos the time after which the client abandons the lookup
   * @param maxWaitNanos the predicted queueing delay above which the server refuses it on arrival
   */
  public static void writeTimedLookup(
      ByteBuf out,
      int requestId,
      long version,
      long buildId,
      byte[] key,
      long timeoutNanos,
      long maxWaitNanos,
      Lane lane) {
    writeHeader(
        out,
        FrameType.TIMED_LOOKUP,
        requestId,
        LOOKUP_KEY_OFFSET - HEADER_BYTES + key.length + TRAILER_BYTES);
    out.writeLong(version).writeLong(buildId).writeBytes(key);
    Fields.writeEnum(out.writeInt(toMicros(timeoutNanos)).writeInt(toMicros(maxWaitNanos)), lane);
  }

  /**
   * Adds its origin to the TIMED_LOOKUP frame at {@code frameIndex}, which is the last in {@code
   * out}.
   *
   * @param callerId the first 8 bytes of the SHA-256 of the token on whose behalf a proxy sends the
   *     lookup, or 0
   * @param cachedCount the calls for this key that the client has answered without a server
   */
  public static void addLookupOrigin(ByteBuf out, int frameIndex, long callerId, int cachedCount) {
    int endIndex = out.writerIndex();
    long timeLimits = out.getLong(endIndex + TIMEOUT_OFFSET);
    int laneByte = out.getByte(endIndex + LANE_OFFSET);
    out.writerIndex(endIndex - TRAILER_BYTES).writeLong(callerId).writeInt(cachedCount);
    out.writeLong(timeLimits).writeByte(laneByte | ORIGIN_FLAG);
    out.setInt(frameIndex, out.writerIndex() - frameIndex);
  }

  /** Makes the TIMED_LOOKUP frame at {@code frameIndex} ask for {@link AnswerDetails}. */
  public static void requestAnswerDetails(ByteBuf out, int frameIndex) {
    int laneIndex = frameIndex + out.getInt(frameIndex) + LANE_OFFSET;
    out.setByte(laneIndex, out.getByte(laneIndex) | DETAILS_FLAG);
  }

  public static boolean requestsAnswerDetails(ByteBuf in, int frameIndex) {
    return (in.getByte(frameIndex + in.getInt(frameIndex) + LANE_OFFSET) & DETAILS_FLAG) != 0;
  }

  /** Returns the bytes that {@code fields} add to a frame. They count toward the key's limit. */
  public static int countFieldsBytes(FieldSelection fields) {
    return fields.getEncodedBytes() + Short.BYTES;
  }

  /**
   * Makes the TIMED_LOOKUP frame at {@code frameIndex}, which is the last in {@code out} and has no
   * origin yet, ask for the projection of its value.
   */
  public static void addLookupFields(ByteBuf out, int frameIndex, FieldSelection fields) {
    int endIndex = out.writerIndex();
    long timeLimits = out.getLong(endIndex + TIMEOUT_OFFSET);
    int laneByte = out.getByte(endIndex + LANE_OFFSET);
    fields.writeTo(out.writerIndex(endIndex - TRAILER_BYTES));
    out.writeShort(fields.getEncodedBytes())
        .writeLong(timeLimits)
        .writeByte(laneByte | FIELDS_FLAG);
    out.setInt(frameIndex, out.writerIndex() - frameIndex);
  }

  public static boolean hasLookupFields(ByteBuf in, int frameIndex) {
    return (in.getByte(frameIndex + in.getInt(frameIndex) + LANE_OFFSET) & FIELDS_FLAG) != 0;
  }

  /** Returns the length of the selection, which follows the key. The frame must have one. */
  public static int getLookupFieldsLength(ByteBuf in, int frameIndex) {
    int suffixBytes = TRAILER_BYTES + (hasLookupOrigin(in, frameIndex) ? ORIGIN_BYTES : 0);
    return in.getUnsignedShort(frameIndex + in.getInt(frameIndex) - suffixBytes - Short.BYTES);
  }

  public static boolean hasLookupOrigin(ByteBuf in, int frameIndex) {
    return (in.getByte(frameIndex + in.getInt(frameIndex) + LANE_OFFSET) & ORIGIN_FLAG) != 0;
  }

  /** The frame must {@linkplain #hasLookupOrigin have an origin}. */
  public static long getLookupCallerId(ByteBuf in, int frameIndex) {
    return in.getLong(frameIndex + in.getInt(frameIndex) + CALLER_ID_OFFSET);
  }

  /** The frame must {@linkplain #hasLookupOrigin have an origin}. */
  public static long getLookupCachedCount(ByteBuf in, int frameIndex) {
    return in.getUnsignedInt(frameIndex + in.getInt(frameIndex) + CACHED_COUNT_OFFSET);
  }

  /** Returns the key length of a TIMED_LOOKUP frame. Call it first: it checks the frame's size. */
  public static int getLookupKeyLength(ByteBuf in, int frameIndex) {
    int frameSize = in.getInt(frameIndex);
    int fixedBytes =
        LOOKUP_KEY_OFFSET + TRAILER_BYTES + (hasLookupOrigin(in, frameIndex) ? ORIGIN_BYTES : 0);
    if (frameSize < fixedBytes || frameSize > fixedBytes + Limits.MAX_KEY_BYTES) {
      throw new ProtocolException(
          "TIMED_LOOKUP frame has %d bytes, expected %d to %d"
              .formatted(frameSize, fixedBytes, fixedBytes + Limits.MAX_KEY_BYTES));
    }
    if (!hasLookupFields(in, frameIndex)) {
      return frameSize - fixedBytes;
    }
    int keyLength = frameSize - fixedBytes - Short.BYTES - getLookupFieldsLength(in, frameIndex);
    if (keyLength < 0) {
      throw new ProtocolException("The fields of a TIMED_LOOKUP frame exceed its size");
    }
    return keyLength;
  }

  public static long getLookupTimeoutNanos(ByteBuf in, int frameIndex) {
    return 1000 * in.getUnsignedInt(frameIndex + in.getInt(frameIndex) + TIMEOUT_OFFSET);
  }

  public static long getLookupMaxWaitNanos(ByteBuf in, int frameIndex) {
    return 1000 * in.getUnsignedInt(frameIndex + in.getInt(frameIndex) + MAX_WAIT_OFFSET);
  }

  public static Lane getLookupLane(ByteBuf in, int frameIndex) {
    return Fields.decodeEnum(
        in.getUnsignedByte(frameIndex + in.getInt(frameIndex) + LANE_OFFSET) & LANE_MASK, LANES);
  }

  private static int toMicros(long nanos) {
    return (int) Math.max(0, Math.min(nanos / 1000, Integer.MAX_VALUE));
  }

  public static long getLookupVersion(ByteBuf in, int frameIndex) {
    return in.getLong(frameIndex + LOOKUP_VERSION_OFFSET);
  }

  public static long getLookupBuildId(ByteBuf in, int frameIndex) {
    return in.getLong(frameIndex + LOOKUP_BUILD_ID_OFFSET);
  }

  /** Writes a frame whose payload {@code payloadWriter} appends to {@code out}. */
  public static void writeFrame(
      ByteBuf out, FrameType type, int requestId, Runnable payloadWriter) {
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
