package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#ERROR}. {@link ErrorCode#RATE_LIMITED} is sent as {@link
 * ErrorCode#OVERLOADED} with a byte 1 after the message, which release 0.4.0 ignores.
 *
 * @param routingRevision the server's revision, which tells the client which of them is behind
 * @param successorVersion the newer version to ask for once the requested one is retired or its
 *     lease has run out, or 0
 * @param message details of an error that closes the connection, or the exceeded rate; otherwise
 *     empty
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
          Fields.writeEnum(out, code == ErrorCode.RATE_LIMITED ? ErrorCode.OVERLOADED : code);
          Fields.writeString(out.writeLong(routingRevision).writeLong(successorVersion), message);
          if (code == ErrorCode.RATE_LIMITED) {
            out.writeBoolean(true);
          }
        });
  }

  public static ErrorReply readPayload(ByteBuf payload) {
    ErrorCode code = Fields.readEnum(payload, CODES);
    Fields.requireBytes(payload, 2 * Long.BYTES);
    long routingRevision = payload.readLong();
    long successorVersion = payload.readLong();
    String message = Fields.readString(payload);
    boolean isRateLimited = payload.isReadable() && payload.readBoolean();
    return new ErrorReply(
        isRateLimited ? ErrorCode.RATE_LIMITED : code, routingRevision, successorVersion, message);
  }
}
