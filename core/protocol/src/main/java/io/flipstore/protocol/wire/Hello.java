package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#HELLO}: magic number, protocol version and token, and optionally
 * a byte of flags. Further bytes are ignored.
 *
 * @param token the bearer token, or the empty string for none
 * @param acceptsPending whether the client knows {@link FrameType#PENDING}
 */
public record Hello(String token, boolean acceptsPending) {
  private static final int ACCEPTS_PENDING_FLAG = 1;

  private static final int MAGIC = 0x464C4950; // "FLIP"

  public Hello(String token) {
    this(token, false);
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.HELLO,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeString(out.writeInt(MAGIC).writeShort(Frames.PROTOCOL_VERSION), token);
          if (acceptsPending) {
            out.writeByte(ACCEPTS_PENDING_FLAG);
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
    int flags = payload.isReadable() ? payload.readByte() : 0;
    return new Hello(token, (flags & ACCEPTS_PENDING_FLAG) != 0);
  }

  @Override
  public String toString() {
    return "Hello[token=<redacted>]";
  }
}
