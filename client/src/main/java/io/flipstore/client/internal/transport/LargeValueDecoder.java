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
    private final long startNanos = System.nanoTime();
    private volatile int receivedCount;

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
  private volatile @Nullable Value current;

  LargeValueDecoder(TransferBudget budget) {
    this.budget = budget;
  }

  /** Implements {@link Connection#predictValueNanos} on any thread. */
  long predictValueNanos(int requestId, long minSampleNanos, long nowNanos) {
    Value value = current;
    if (value == null || nowNanos - value.startNanos < minSampleNanos) {
      return 0;
    }
    int receivedCount = value.receivedCount;
    // A value that has not started is assumed to be as long as the one ahead of it.
    double remainingBytes =
        (value.requestId == requestId ? 1.0 : 2.0) * value.length - receivedCount;
    return (long)
        (remainingBytes / Math.max(1, receivedCount) * (double) (nowNanos - value.startNanos));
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
    Value value = current;
    int receivedCount = value.receivedCount;
    int byteCount = Math.min(in.readableBytes(), value.length - receivedCount);
    if (value.bytes == null) {
      in.skipBytes(byteCount);
    } else {
      in.readBytes(value.bytes, receivedCount, byteCount);
    }
    value.receivedCount = receivedCount + byteCount;
    if (value.receivedCount == value.length) {
      out.add(value);
      current = null;
    }
  }
}
