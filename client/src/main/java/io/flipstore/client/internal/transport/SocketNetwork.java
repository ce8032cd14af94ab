package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The operating system's network: one unconnected UDP socket, whose source port never changes. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write is a lost datagram.
public final class SocketNetwork implements DatagramNetwork {
  /** The kernel caps this at {@code net.core.rmem_max}, and allocates it only while it is used. */
  private static final int RECEIVE_BUFFER_BYTES = 2 << 20;

  /** A longer datagram is cut to this length, which no valid one has. */
  private static final int SLOT_BYTES = Datagrams.MAX_BYTES + 1;

  private static final int SLOTS_PER_READ = 12;

  /** Timers must not find a reply overdue that is already in the socket. */
  private static final int MAX_READS_PER_CYCLE = 1024;

  /** Below the kernel's first retransmission, so that a probe is one packet. */
  private static final int PROBE_TIMEOUT_MILLIS = 900;

  private final EventLoop eventLoop;
  private final byte[] received = new byte[SLOT_BYTES];
  private @Nullable Receiver receiver;
  private @Nullable Channel channel;
  private boolean isClosed;

  public SocketNetwork(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public void openSocket(Receiver newReceiver) {
    receiver = newReceiver;
    if (isClosed || (channel != null && channel.isOpen())) {
      return;
    }
    boolean isEpoll = EmbeddedClient.TRANSPORT == Transport.EPOLL;
    try {
      DatagramChannel opened = createChannel();
      opened
          .config()
          .setReceiveBufferSize(RECEIVE_BUFFER_BYTES)
          .setRecvByteBufAllocator(
              new FixedRecvByteBufAllocator(SLOT_BYTES * (isEpoll ? SLOTS_PER_READ : 1))
                  .maxMessagesPerRead(MAX_READS_PER_CYCLE));
      if (isEpoll) {
        opened.config().setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, SLOT_BYTES);
      }
      opened.pipeline().addLast(new Handler());
      eventLoop.register(opened);
      opened.bind(new InetSocketAddress(0)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      channel = opened;
    } catch (ChannelException e) {
      LoggerFactory.getLogger(SocketNetwork.class).debug("Cannot open a UDP socket", e);
    }
  }

  @Override
  public int getReceiveBufferBytes() {
    return channel != null && channel.isOpen()
        ? channel.config().getOption(ChannelOption.SO_RCVBUF)
        : 0;
  }

  @Override
  public void writeDatagram(InetSocketAddress address, byte[] bytes, int length) {
    if (channel != null && channel.isActive()) {
      ByteBuf content = channel.alloc().directBuffer(length).writeBytes(bytes, 0, length);
      channel.write(new DatagramPacket(content, address), channel.voidPromise());
    }
  }

  @Override
  public void flushDatagrams() {
    if (channel != null) {
      channel.flush();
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
            .channel(EmbeddedClient.TRANSPORT.getSocketChannelClass())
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
            .channelFactory((ChannelFactory<Channel>) SocketNetwork::createChannel)
            .disableResolver()
            .handler(new UdpProbeHandler(() -> runCallback(callback, true)))
            .connect(address)
            .channel();
    eventLoop.schedule(() -> probe.close(), PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    isClosed = true;
    if (channel != null) {
      channel.close();
    }
  }

  private static DatagramChannel createChannel() {
    return EmbeddedClient.TRANSPORT == Transport.EPOLL
        ? new EpollDatagramChannel()
        : new NioDatagramChannel();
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

  private final class Handler extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      int length = Math.min(SLOT_BYTES, packet.content().readableBytes());
      packet.content().readBytes(received, 0, length);
      Objects.requireNonNull(receiver).onDatagram(received, length, System.nanoTime());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      Objects.requireNonNull(receiver).onReadComplete();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      // A firewall or a missing route fails the write of one datagram.
      if (!(failure instanceof IOException)) {
        Objects.requireNonNull(receiver).onFailure(failure);
      }
    }
  }
}
