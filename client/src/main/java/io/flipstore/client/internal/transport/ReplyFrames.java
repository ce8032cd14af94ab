package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;

/** Decodes the final reply to a lookup, which is the same frame on both transports. */
final class ReplyFrames {
  private static final ErrorReply UNEXPECTED_REPLY =
      new ErrorReply(ErrorCode.PROTOCOL_ERROR, 0, 0, "");

  private ReplyFrames() {}

  static void dispatchReply(
      ConnectionListener listener,
      Endpoint endpoint,
      LookupFrame frame,
      ByteBuf in,
      int frameIndex,
      long nowNanos) {
    switch (Frames.getType(in, frameIndex)) {
      case VALUE -> {
        byte[] value = new byte[in.getInt(frameIndex) - Frames.HEADER_BYTES];
        in.getBytes(frameIndex + Frames.HEADER_BYTES, value);
        listener.onAnswer(frame, value, nowNanos);
      }
      case ABSENT -> listener.onAnswer(frame, null, nowNanos);
      case ERROR -> listener.onError(endpoint, frame, readError(in, frameIndex), nowNanos);
      case LARGE_VALUE -> listener.onLargeValue(frame, nowNanos);
      case USE_CONNECTION -> listener.onLongValue(frame, nowNanos);
      default -> {
        if (frame.isWarmUp()) {
          listener.onAnswer(frame, null, nowNanos);
        } else {
          listener.onError(endpoint, frame, UNEXPECTED_REPLY, nowNanos);
        }
      }
    }
  }

  private static ErrorReply readError(ByteBuf in, int frameIndex) {
    try {
      return ErrorReply.readPayload(Frames.slicePayload(in, frameIndex));
    } catch (ProtocolException e) {
      return UNEXPECTED_REPLY; // The lookup has left its transport, and must end.
    }
  }
}
