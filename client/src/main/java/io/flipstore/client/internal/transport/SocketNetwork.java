package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.protocol.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The operating system's network: one unconnected UDP socket, whose source port never changes. */
@SuppressWarnings("FutureReturnValueIgnored") // A probe that fails reports nothing.
public final class SocketNetwork implements DatagramNetwork {
  /** Below the kernel's first retransmission, so that a probe is one packet. */
  private static final int PROBE_TIMEOUT_MILLIS = 900;

  private final EventLoop eventLoop;
  private final Transport transport;
  private @Nullable Receiver receiver;
  private @Nullable UdpSocket socket;
  private boolean isClosed;

  /** {@code transport} is that of {@code eventLoop}. */
  public SocketNetwork(EventLoop eventLoop, Transport transport) {
    this.eventLoop = eventLoop;
    this.transport = transport;
  }

  @Override
  public void openSocket(Receiver newReceiver) {
    receiver = newReceiver;
    if (isClosed || (socket != null && socket.isOpen())) {
      return;
    }
    try {
      socket =
          transport == Transport.EPOLL
              ? new EpollUdpSocket(newReceiver)
              : new NioUdpSocket(newReceiver);
      socket.startSocket(eventLoop);
    } catch (IOException | ChannelException e) {
      LoggerFactory.getLogger(SocketNetwork.class).debug("Cannot open a UDP socket", e);
    }
  }

  @Override
  public int getReceiveBufferBytes() {
    try {
      return socket != null && socket.isOpen() ? socket.getReceiveBufferBytes() : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  @Override
  public void sendDatagram(InetSocketAddress address, byte[] bytes, int length) {
    if (socket != null) {
      socket.sendDatagram(address, bytes, length);
    }
  }

  @Override
  public void resolveAddresses(
      List<String> addresses, ObjLongConsumer<List<InetSocketAddress>> callback) {
    SharedThreads.RESOLVER
        .resolveAddresses(addresses)
        .thenAcceptAsync(resolved -> runCallback(callback, resolved), eventLoop);
  }

  @Override
  public void probeTcpPort(InetSocketAddress address, ObjLongConsumer<Boolean> callback) {
    probeTcpPort(address, /* repeatCount= */ 2, callback);
  }

  private void probeTcpPort(
      InetSocketAddress address, int repeatCount, ObjLongConsumer<Boolean> callback) {
    ChannelFuture connected =
        new Bootstrap()
            .group(eventLoop)
            .channel(transport.getSocketChannelClass())
            .disableResolver()
            .option(ChannelOption.SO_LINGER, 0)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, PROBE_TIMEOUT_MILLIS)
            .handler(new TcpProbeHandler())
            .connect(address);
    connected.addListener(result -> {
      if (result.isSuccess()) {
        Future<?> timeout =
            eventLoop.schedule(
                () -> connected.channel().close(), PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        connected
            .channel()
            .closeFuture()
            .addListener(unused -> {
              // The timeout cannot be cancelled while it runs, so this is a close by the host.
              if (timeout.cancel(false) && repeatCount > 0 && !isClosed) {
                probeTcpPort(address, repeatCount - 1, callback);
              }
            });
        eventLoop.execute(() -> runCallback(callback, false));
      } else if (result.cause() instanceof ConnectException
          && !(result.cause() instanceof ConnectTimeoutException)) {
        eventLoop.execute(() -> runCallback(callback, true));
      }
    });
  }

  @Override
  public void probeUdpPort(InetSocketAddress address, ObjLongConsumer<Boolean> callback) {
    Channel probe =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory((ChannelFactory<Channel>) this::createChannel)
            .disableResolver()
            .handler(new UdpProbeHandler(() -> runCallback(callback, true)))
            .connect(address)
            .channel();
    eventLoop.schedule(() -> probe.close(), PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    isClosed = true;
    if (socket != null) {
      socket.close();
    }
  }

  private DatagramChannel createChannel() {
    return transport == Transport.EPOLL ? new EpollDatagramChannel() : new NioDatagramChannel();
  }

  private <T> void runCallback(ObjLongConsumer<T> callback, T result) {
    if (!isClosed && receiver != null) {
      try {
        callback.accept(result, System.nanoTime());
        receiver.onReadComplete();
      } catch (Throwable e) {
        receiver.onFailure(e);
      }
    }
  }

  private static final class TcpProbeHandler extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }
  }

  private static final class UdpProbeHandler extends SimpleChannelInboundHandler<Object> {
    private final Runnable closedPortListener;

    UdpProbeHandler(Runnable closedPortListener) {
      this.closedPortListener = closedPortListener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(context.alloc().directBuffer(1).writeZero(1));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
      if (failure instanceof PortUnreachableException) {
        closedPortListener.run();
      }
    }
  }
}
