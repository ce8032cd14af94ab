package io.flipstore.protocol.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Opens listening sockets, whose connections have {@link KeepAlive}. */
public final class ServerChannels {
  private ServerChannels() {}

  /**
   * Blocks until {@code bootstrap} listens on {@code address}, and returns the listening channel.
   */
  public static Channel bindChannel(ServerBootstrap bootstrap, InetSocketAddress address)
      throws IOException {
    bootstrap.handler(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object accepted) {
            KeepAlive.enableProbes((Channel) accepted);
            context.fireChannelRead(accepted);
          }
        });
    ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ListenException(address, binding.cause());
    }
    return binding.channel();
  }
}
