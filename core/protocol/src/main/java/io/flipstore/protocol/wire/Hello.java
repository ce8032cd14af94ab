package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#HELLO}: magic number, protocol version, token and timeout.
 *
 * @param token the bearer token, or the empty string for none
 * @param timeoutMillis the time after which the client abandons a lookup, or {@link
 *     #UNKNOWN_TIMEOUT}. The field is optional: clients of release 0.1.0 omit it, and its servers
 *     ignore it
 */
public record Hello(String token, int timeoutMillis) {
  public static final int UNKNOWN_TIMEOUT = 0;

  private static final int MAGIC = 0x464C4950; // "FLIP"

  public Hello(String token) {
    this(token, UNKNOWN_TIMEOUT);
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.HELLO,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeString(out.writeInt(MAGIC).writeShort(Frames.PROTOCOL_VERSION), token);
          if (timeoutMillis != UNKNOWN_TIMEOUT) {
            Fields.writeVarint(out, timeoutMillis);
          }
        });
  }

  public static Hello readPayload(ByteBuf payload) {
    Fields.requireBytes(payload, Integer.BYTES + Short.BYTES);
    int magic = payload.readInt();
    if (magic != MAGIC) {
      throw new ProtocolException(
          String.format("Magic number is %08x, expected %08x", magic, MAGIC));
    }
    Frames.checkProtocolVersion(payload.readUnsignedShort());
    String token = Fields.readString(payload);
    return new Hello(token, payload.isReadable() ? Fields.readVarint(payload) : UNKNOWN_TIMEOUT);
  }

  @Override
  public String toString() {
    return "Hello[token=<redacted>, timeoutMillis=" + timeoutMillis + "]";
  }
}
