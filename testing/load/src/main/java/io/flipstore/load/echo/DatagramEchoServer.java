package io.flipstore.load.echo;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Sends every received UDP datagram back, on one thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A reply that is not sent is a client's timeout.
public final class DatagramEchoServer implements AutoCloseable {
  /** The kernel reduces this to {@code net.core.rmem_max}. */
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private final EventLoopGroup group = EchoServer.TRANSPORT.createEventLoopGroup(1, "echo-server");
  private final Channel channel;

  public DatagramEchoServer(InetSocketAddress address) throws IOException {
    try {
      channel = bindChannel(group, new EchoHandler(), address);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  static Channel bindChannel(
      EventLoopGroup group, ChannelHandler handler, InetSocketAddress address) throws IOException {
    ChannelFuture binding =
        new Bootstrap()
            .group(group)
            .channel(
                EchoServer.TRANSPORT == Transport.EPOLL
                    ? EpollDatagramChannel.class
                    : NioDatagramChannel.class)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(handler)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot bind UDP address " + address + ": " + binding.cause(), binding.cause());
    }
    return binding.channel();
  }

  /** Returns the bound address as {@code host:port}. */
  public String getAddress() {
    InetSocketAddress address = (InetSocketAddress) channel.localAddress();
    return Addresses.formatAddress(address.getHostString(), address.getPort());
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      DatagramPacket request = (DatagramPacket) message;
      context.write(new DatagramPacket(request.content(), request.sender()), context.voidPromise());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.flush();
    }
  }
}
