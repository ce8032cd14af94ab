package io.flipstore.load.peers;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.HdrHistogram.SingleWriterRecorder;

/** Sends batches of lookups on one connection, and checks and times the replies. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach exceptionCaught.
final class PeerConnection extends ByteToMessageDecoder {
  private final ServerCpuBenchmark benchmark;
  private final LongSupplier keySampler;
  private final SingleWriterRecorder latencyMicros;
  private final CompletableFuture<Throwable> failure;

  // By request index, which wraps around.
  private final long[] keyIndexes;
  private final long[] intendedNanos;
  private final boolean[] isPending;

  private long requestCount;
  private long replyCount;

  PeerConnection(
      ServerCpuBenchmark benchmark,
      SingleWriterRecorder latencyMicros,
      CompletableFuture<Throwable> failure) {
    this.benchmark = benchmark;
    this.latencyMicros = latencyMicros;
    this.failure = failure;
    keySampler = benchmark.keySamplers().get();
    keyIndexes = new long[benchmark.pipelineDepth() * (benchmark.isClosedLoop() ? 1 : 128)];
    intendedNanos = new long[keyIndexes.length];
    isPending = new boolean[keyIndexes.length];
  }

  /** Sends a batch that was due at {@code dueNanos}, or returns false if too many are pending. */
  boolean trySendBatch(Channel channel, long dueNanos) {
    int firstIndex = (int) (requestCount % keyIndexes.length);
    int endIndex = firstIndex + benchmark.pipelineDepth();
    for (int index = firstIndex; index < endIndex; index++) {
      if (isPending[index]) {
        return false;
      }
    }
    ByteBuf out = channel.alloc().buffer(64 * benchmark.pipelineDepth());
    for (int index = firstIndex; index < endIndex; index++) {
      keyIndexes[index] = keySampler.getAsLong();
      intendedNanos[index] = dueNanos;
      isPending[index] = true;
      benchmark.protocol().writeRequest(out, index, keyIndexes[index]);
    }
    requestCount += benchmark.pipelineDepth();
    channel.writeAndFlush(out, channel.voidPromise());
    return true;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf out = context.alloc().buffer();
    benchmark.protocol().writeHandshake(out);
    if (out.isReadable()) {
      context.writeAndFlush(out, context.voidPromise());
    } else {
      out.release();
    }
    if (benchmark.isClosedLoop()) {
      trySendBatch(context.channel(), System.nanoTime());
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    long nowNanos = System.nanoTime();
    while (replyCount < requestCount) {
      int index =
          benchmark.protocol().readReply(in, keyIndexes, (int) (replyCount % keyIndexes.length));
      if (index == PeerProtocol.INCOMPLETE) {
        return;
      }
      isPending[index] = false;
      latencyMicros.recordValue((nowNanos - intendedNanos[index]) / 1000);
      replyCount++;
    }
    if (benchmark.isClosedLoop()) {
      trySendBatch(context.channel(), nowNanos);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failure.complete(new IOException("The server closed a connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failure.complete(cause);
    context.close();
  }
}
