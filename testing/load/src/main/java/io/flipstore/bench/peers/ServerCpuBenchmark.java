package io.flipstore.bench.peers;

import io.flipstore.protocol.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Saturates one server on this machine and divides its checked answers by its CPU time. Each
 * connection sends {@code pipelineDepth} requests and waits for all their replies.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach exceptionCaught.
public record ServerCpuBenchmark(
    PeerProtocol protocol,
    Supplier<LongSupplier> keySamplers,
    int connectionCount,
    int pipelineDepth,
    Duration warmUp,
    Duration duration) {

  /** The measured rates. CPU time includes user and system time of all the server's threads. */
  public record Result(long lookupsPerSecond, long lookupsPerCpuSecond) {}

  public Result measureServer(InetSocketAddress address, ProcessHandle server)
      throws IOException, InterruptedException {
    Transport transport = Transport.EPOLL.selectAvailable();
    EventLoopGroup group =
        transport.createEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8), "load");
    LongAdder answers = new LongAdder();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try {
      group.forEach(ServerCpuBenchmark::pollContinuously);
      for (int i = 0; i < connectionCount; i++) {
        new Bootstrap()
            .group(group)
            .channel(transport.getSocketChannelClass())
            .handler(new BatchSender(answers, failure))
            .connect(address)
            .sync();
      }
      Thread.sleep(warmUp);
      answers.reset();
      long startNanos = System.nanoTime();
      long startCpuNanos = readCpuNanos(server);
      Thread.sleep(duration);
      if (failure.isDone()) {
        throw new IOException(failure.join().getMessage(), failure.join());
      }
      double scaledCount = answers.sum() * 1e9;
      return new Result(
          (long) (scaledCount / (System.nanoTime() - startNanos)),
          (long) (scaledCount / (readCpuNanos(server) - startCpuNanos)));
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  // On loopback the sender pays for waking the receiver, unlike with remote clients.
  private static void pollContinuously(EventExecutor eventLoop) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.schedule(() -> pollContinuously(eventLoop), 1, TimeUnit.NANOSECONDS);
    }
  }

  private static long readCpuNanos(ProcessHandle process) throws IOException {
    return process
        .info()
        .totalCpuDuration()
        .orElseThrow(() -> new IOException("Cannot read the CPU time of process " + process.pid()))
        .toNanos();
  }

  private final class BatchSender extends ByteToMessageDecoder {
    private final LongSupplier keySampler = keySamplers.get();
    private final long[] keyIndexes = new long[pipelineDepth];
    private final LongAdder answers;
    private final CompletableFuture<Throwable> failure;
    private int replyCount;

    BatchSender(LongAdder answers, CompletableFuture<Throwable> failure) {
      this.answers = answers;
      this.failure = failure;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      ByteBuf out = context.alloc().buffer();
      protocol.writeHandshake(out);
      sendBatch(context, out);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      while (replyCount < pipelineDepth && protocol.readReply(in, keyIndexes, replyCount)) {
        replyCount++;
      }
      if (replyCount == pipelineDepth) {
        answers.add(pipelineDepth);
        sendBatch(context, context.alloc().buffer(64 * pipelineDepth));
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

    private void sendBatch(ChannelHandlerContext context, ByteBuf out) {
      replyCount = 0;
      for (int i = 0; i < pipelineDepth; i++) {
        keyIndexes[i] = keySampler.getAsLong();
        protocol.writeRequest(out, i, keyIndexes[i]);
      }
      context.writeAndFlush(out, context.voidPromise());
    }
  }
}
