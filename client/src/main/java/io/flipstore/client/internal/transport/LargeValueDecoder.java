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
    private final TransferMeter.Transfer transfer;
    private volatile int receivedCount;

    Value(int requestId, int length, TransferBudget budget, TransferMeter meter) {
      this.requestId = requestId;
      this.length = length;
      this.budget = budget;
      bytes = budget.tryReserveBytes(length) ? new byte[length] : null;
      // This comes last, since the allocation may throw.
      transfer = meter.startTransfer(System.nanoTime());
    }

    void releaseBudget() {
      if (bytes != null) {
        budget.releaseBytes(length);
      }
    }
  }

  private final TransferBudget budget;
  private final TransferMeter meter;
  private volatile @Nullable Value current;

  LargeValueDecoder(TransferBudget budget, TransferMeter meter) {
    this.meter = meter;
    this.budget = budget;
  }

  /** Implements {@link Connection#predictValueNanos} on any thread. */
  long predictValueNanos(int requestId, long minSampleNanos, long nowNanos) {
    Value value = current;
    if (value == null) {
      return 0;
    }
    double rate = meter.estimateBytesPerNano(value.transfer, minSampleNanos, nowNanos);
    // A value that has not started is assumed to be as long as the one ahead of it, but needs only
    // the time for a sample of its own and a hedge.
    double queuedValueNanos =
        value.requestId == requestId
            ? 0
            : Math.min(value.length / rate, 2 * (double) minSampleNanos);
    return (long) ((value.length - value.receivedCount) / rate + queuedValueNanos);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (current != null) {
      meter.endTransfer(current.transfer, System.nanoTime());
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
              budget,
              meter);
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
    meter.recordBytes(byteCount, System.nanoTime());
    if (value.receivedCount == value.length) {
      out.add(value);
      meter.endTransfer(value.transfer, System.nanoTime());
      current = null;
    }
  }
}
