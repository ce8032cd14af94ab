package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#ERROR}.
 *
 * @param routingRevision the server's revision, which tells the client which of them is behind
 * @param successorVersion the newer version to ask for once the requested one is retired or its
 *     lease has run out, or 0
 * @param message details of an error that closes the connection; otherwise empty
 */
public record ErrorReply(
    ErrorCode code, long routingRevision, long successorVersion, String message) {
  private static final ErrorCode[] CODES = ErrorCode.values();

  public void writeFrame(ByteBuf out, int requestId) {
    Frames.writeFrame(
        out,
        FrameType.ERROR,
        requestId,
        () -> {
          Fields.writeEnum(out, code);
          Fields.writeString(out.writeLong(routingRevision).writeLong(successorVersion), message);
        });
  }

  public static ErrorReply readPayload(ByteBuf payload) {
    ErrorCode code = Fields.readEnum(payload, CODES);
    Fields.requireBytes(payload, 2 * Long.BYTES);
    return new ErrorReply(code, payload.readLong(), payload.readLong(), Fields.readString(payload));
  }
}
