package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.TransferBudget;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies VALUE frames into arrays as their bytes arrive, and passes all other frames on. It runs on
 * a thread of its own, so that small lookups do not wait for the copy.
 */
final class LargeValueDecoder extends ByteToMessageDecoder {
  static final class Value {
    final int requestId;
    final int length;

    /** Null if the budget refused the value. */
    final byte @Nullable [] bytes;

    private final TransferBudget budget;
    private int receivedCount;

    Value(int requestId, int length, TransferBudget budget) {
      this.requestId = requestId;
      this.length = length;
      this.budget = budget;
      bytes = budget.tryReserveBytes(length) ? new byte[length] : null;
    }

    void releaseBudget() {
      if (bytes != null) {
        budget.releaseBytes(length);
      }
    }
  }

  private final TransferBudget budget;
  private @Nullable Value current;

  LargeValueDecoder(TransferBudget budget) {
    this.budget = budget;
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (current != null) {
      current.releaseBudget();
      current = null;
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (current == null) {
      int frameIndex = in.readerIndex();
      int completeSize = Frames.getCompleteFrameSize(in, Frames.MAX_REPLY_BYTES);
      if (in.readableBytes() < Frames.HEADER_BYTES
          || Frames.getType(in, frameIndex) != FrameType.VALUE) {
        if (completeSize > 0) {
          out.add(in.readRetainedSlice(completeSize));
        }
        return;
      }
      current =
          new Value(
              Frames.getRequestId(in, frameIndex),
              in.getInt(frameIndex) - Frames.HEADER_BYTES,
              budget);
      in.skipBytes(Frames.HEADER_BYTES);
    }
    int byteCount = Math.min(in.readableBytes(), current.length - current.receivedCount);
    if (current.bytes == null) {
      in.skipBytes(byteCount);
    } else {
      in.readBytes(current.bytes, current.receivedCount, byteCount);
    }
    current.receivedCount += byteCount;
    if (current.receivedCount == current.length) {
      out.add(current);
      current = null;
    }
  }
}
