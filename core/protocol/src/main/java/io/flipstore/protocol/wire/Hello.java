package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#HELLO}: magic number, protocol version and token. Further bytes,
 * which clients of release 0.2.0 send, are ignored.
 *
 * @param token the bearer token, or the empty string for none
 */
public record Hello(String token) {

  private static final int MAGIC = 0x464C4950; // "FLIP"

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.HELLO,
        Frames.CONNECTION_REQUEST_ID,
        () -> Fields.writeString(out.writeInt(MAGIC).writeShort(Frames.PROTOCOL_VERSION), token));
  }

  public static Hello readPayload(ByteBuf payload) {
    Fields.requireBytes(payload, Integer.BYTES + Short.BYTES);
    int magic = payload.readInt();
    if (magic != MAGIC) {
      throw new ProtocolException(
          String.format("Magic number is %08x, expected %08x", magic, MAGIC));
    }
    Frames.checkProtocolVersion(payload.readUnsignedShort());
    return new Hello(Fields.readString(payload));
  }

  @Override
  public String toString() {
    return "Hello[token=<redacted>]";
  }
}
