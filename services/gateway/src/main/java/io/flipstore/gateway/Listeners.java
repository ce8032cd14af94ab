package io.flipstore.gateway;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.ServerChannels;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.runtime.http.HttpException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The gateway's listening sockets and the connections that they accepted. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Nothing depends on the outcome of closing a channel.
final class Listeners implements AutoCloseable {
  private static final long DRAIN_TIMEOUT_SECONDS = 5;
  private static final long REFUSAL_TIMEOUT_SECONDS = 2;

  private final EventLoopGroup eventLoops;
  private final Backend backend;
  private final @Nullable SslContext sslContext;
  private final int maxConnections;
  private final Map<EventLoop, LookupThrottle> throttles = new ConcurrentHashMap<>();
  private final ChannelGroup serverChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(Gateway.class));

  Listeners(
      EventLoopGroup eventLoops,
      Backend backend,
      @Nullable SslContext sslContext,
      int maxConnections) {
    this.eventLoops = eventLoops;
    this.backend = backend;
    this.sslContext = sslContext;
    this.maxConnections = maxConnections;
  }

  int getConnectionCount() {
    return connections.size();
  }

  /**
   * Listens on {@code address} and returns the port. {@code protocol} adds its handlers to each new
   * connection.
   */
  int bindAddress(InetSocketAddress address, BiConsumer<ChannelPipeline, ReplyQueue> protocol)
      throws IOException {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EmbeddedClient.TRANSPORT.getServerChannelClass())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2048, InputGate.MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializeConnection(channel, protocol);
                  }
                });
    Channel listener = ServerChannels.bindChannel(bootstrap, address);
    serverChannels.add(listener);
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Stops accepting, answers the requests already received, and closes every connection. */
  @Override
  public void close() {
    serverChannels.close().awaitUninterruptibly();
    runOnQueues(queue -> queue.input.drainInput());
    if (!connections
        .newCloseFuture()
        .awaitUninterruptibly(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      HttpException error = new HttpException(503, "unavailable", "The gateway is shutting down");
      runOnQueues(queue -> queue.refuseRequests(error));
      connections.newCloseFuture().awaitUninterruptibly(REFUSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    connections.close().awaitUninterruptibly();
  }

  private void runOnQueues(Consumer<ReplyQueue> action) {
    // A connection that was just accepted joins the group in a task of its event loop.
    eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
    for (Channel connection : connections) {
      ReplyQueue queue = connection.pipeline().get(ReplyQueue.class);
      if (queue != null) {
        connection.eventLoop().execute(() -> action.accept(queue));
      }
    }
  }

  private void initializeConnection(
      Channel channel, BiConsumer<ChannelPipeline, ReplyQueue> protocol) {
    if (connections.size() >= maxConnections) {
      errorLog.warn("Refusing a connection: gateway.max_connections is " + maxConnections);
      channel.close();
      return;
    }
    ChannelPipeline pipeline = channel.pipeline();
    if (sslContext != null) {
      pipeline.addLast(sslContext.newHandler(channel.alloc()));
    }
    ReplyQueue queue =
        new ReplyQueue(
            backend,
            channel,
            throttles.computeIfAbsent(channel.eventLoop(), _ -> new LookupThrottle()));
    if (sslContext == null) { // TLS decrypts only whole records.
      channel
          .config()
          .setRecvByteBufAllocator(
              new ReadSizer(() -> queue.isIdle() && !queue.partialRequest.isIncomplete()));
    }
    protocol.accept(pipeline, queue);
    pipeline.addLast(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            if (!(failure instanceof IOException)) {
              // A decoder's message may quote the request, so only the type is logged.
              Throwable cause = failure.getCause() == null ? failure : failure.getCause();
              errorLog.warn("Closing a connection after " + cause.getClass().getName());
            }
            context.close();
          }
        });
    connections.add(channel);
  }
}
