package io.flipstore.load.peers;

import io.flipstore.protocol.net.TlsFiles;
import io.flipstore.protocol.net.Transport;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.TicketGrant;
import io.flipstore.runtime.TlsSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the channels of a {@link ServerCpuBenchmark}: TCP, TLS, or UDP with a ticket for each. */
public final class PeerConnector {
  static final Transport TRANSPORT = Transport.EPOLL.selectAvailable();
  private static final Duration TICKET_TIMEOUT = Duration.ofSeconds(10);

  private final InetSocketAddress address;
  private final Configuration configuration;
  private final boolean isUdp;
  private final @Nullable SslContext sslContext;

  /** Uses TLS if {@code configuration} has a CA. */
  public PeerConnector(InetSocketAddress address, Configuration configuration, boolean isUdp)
      throws IOException {
    this.address = address;
    this.configuration = configuration;
    this.isUdp = isUdp;
    TlsSettings tls = configuration.findTls().orElse(null);
    sslContext = tls == null ? null : TlsFiles.createClientContext(tls.caFile());
  }

  Channel openChannel(EventLoop eventLoop, ChannelHandler handler)
      throws IOException, InterruptedException {
    Bootstrap bootstrap = new Bootstrap().group(eventLoop);
    List<ChannelHandler> handlers = new ArrayList<>();
    if (isUdp) {
      bootstrap.channel(
          TRANSPORT == Transport.EPOLL ? EpollDatagramChannel.class : NioDatagramChannel.class);
      handlers.add(
          new DatagramCodec(
              TicketGrant.requestTicket(configuration, address, TICKET_TIMEOUT)
                  .orElseThrow(() -> new IOException("The server issues no ticket"))));
    } else {
      bootstrap.channel(TRANSPORT.getSocketChannelClass());
      if (sslContext != null) {
        handlers.add(
            sslContext.newHandler(
                ByteBufAllocator.DEFAULT, address.getHostString(), address.getPort()));
      }
    }
    handlers.add(handler);
    bootstrap.handler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            handlers.forEach(channel.pipeline()::addLast);
          }
        });
    return bootstrap.connect(address).sync().channel();
  }
}
