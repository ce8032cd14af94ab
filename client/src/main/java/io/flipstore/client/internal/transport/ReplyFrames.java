package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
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
    FrameType type = Frames.getType(in, frameIndex);
    switch (type) {
      case VALUE ->
          listener.onAnswer(frame, copyValue(in, frameIndex, Frames.HEADER_BYTES), nowNanos);
      case DETAILED_VALUE, DETAILED_ABSENT -> {
        if (in.getInt(frameIndex) < Frames.DETAILED_HEADER_BYTES) {
          listener.onError(endpoint, frame, UNEXPECTED_REPLY, nowNanos);
        } else {
          frame.recordAnswerDetails(in.getLong(frameIndex + Frames.HEADER_BYTES));
          listener.onAnswer(
              frame,
              type == FrameType.DETAILED_ABSENT
                  ? null
                  : copyValue(in, frameIndex, Frames.DETAILED_HEADER_BYTES),
              nowNanos);
        }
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

  private static byte[] copyValue(ByteBuf in, int frameIndex, int headerBytes) {
    byte[] value = new byte[in.getInt(frameIndex) - headerBytes];
    in.getBytes(frameIndex + headerBytes, value);
    return value;
  }

  private static ErrorReply readError(ByteBuf in, int frameIndex) {
    try {
      return ErrorReply.readPayload(Frames.slicePayload(in, frameIndex));
    } catch (ProtocolException e) {
      return UNEXPECTED_REPLY; // The lookup has left its transport, and must end.
    }
  }
}
