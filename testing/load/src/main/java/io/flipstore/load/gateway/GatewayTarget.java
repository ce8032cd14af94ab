package io.flipstore.load.gateway;

import io.flipstore.load.generator.LoadTarget;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Pipelines single-key requests on one connection to a gateway. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A lost request stays pending, which counts as an error.
public final class GatewayTarget implements LoadTarget {
  private final GatewayProtocol protocol;
  private final Queue<ResponseListener> pendingListeners = new ArrayDeque<>();
  private final Channel channel;

  private GatewayTarget(GatewayProtocol protocol, Bootstrap bootstrap) {
    this.protocol = protocol;
    bootstrap.handler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel created) {
            created.pipeline().addLast(new FlushConsolidationHandler(256, true));
            protocol.addDecoders(created.pipeline());
            created.pipeline().addLast(new ReplyHandler());
          }
        });
    channel = bootstrap.connect().syncUninterruptibly().channel();
  }

  /** Opens {@code connectionCount} connections, which share one daemon thread. */
  public static List<LoadTarget> connectClients(URI url, int connectionCount) {
    GatewayProtocol protocol =
        switch (url.getScheme()) {
          case "http" -> GatewayProtocol.HTTP;
          case "redis" -> GatewayProtocol.REDIS;
          case null, default ->
              throw new IllegalArgumentException(
                  "Invalid gateway URL '"
                      + url
                      + "': expected http://HOST:PORT or redis://HOST:PORT");
        };
    Transport transport = Transport.EPOLL.selectAvailable();
    Bootstrap bootstrap =
        new Bootstrap()
            .remoteAddress(Addresses.resolveAddress(String.valueOf(url.getAuthority())))
            .group(transport.createEventLoopGroup(1, "gateway-load"))
            .channel(transport.getSocketChannelClass());
    return Stream.<LoadTarget>generate(() -> new GatewayTarget(protocol, bootstrap.clone()))
        .limit(connectionCount)
        .toList();
  }

  @Override
  public String getZone() {
    return NO_ZONE;
  }

  @Override
  public void sendRequest(String table, List<byte[]> keys, ResponseListener listener) {
    if (keys.size() != 1) {
      listener.onFailure("BatchNotSupported");
      return;
    }
    channel
        .eventLoop()
        .execute(() -> {
          ByteBuf request = channel.alloc().ioBuffer();
          protocol.writeRequest(request, table, keys.getFirst());
          pendingListeners.add(listener);
          channel.writeAndFlush(request);
        });
  }

  @Override
  public void close() {
    channel.close();
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object reply) {
      ResponseListener listener = pendingListeners.remove();
      if (protocol.tryReportAnswer(reply, listener)) {
        listener.onSuccess();
      } else {
        listener.onFailure("GatewayError");
      }
    }
  }
}
