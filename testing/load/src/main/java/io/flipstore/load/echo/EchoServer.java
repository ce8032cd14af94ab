package io.flipstore.load.echo;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ServerChannels;
import io.flipstore.protocol.net.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Sends every received byte back, on one thread: the floor of any service on this network. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach exceptionCaught.
public final class EchoServer implements AutoCloseable {
  static final Transport TRANSPORT = Transport.EPOLL.selectAvailable();

  private final EventLoopGroup group = TRANSPORT.createEventLoopGroup(1, "echo-server");
  private final Channel listener;

  public EchoServer(InetSocketAddress address) throws IOException {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(group)
            .channel(TRANSPORT.getServerChannelClass())
            .childHandler(new EchoHandler());
    try {
      listener = ServerChannels.bindChannel(bootstrap, address);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns the bound address as {@code host:port}. */
  public String getAddress() {
    InetSocketAddress address = (InetSocketAddress) listener.localAddress();
    return Addresses.formatAddress(address.getHostString(), address.getPort());
  }

  public void awaitTermination() throws InterruptedException {
    listener.closeFuture().await();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ChannelHandler.Sharable
  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.write(message, context.voidPromise());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
