package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.routing.RoutingLog;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@link SocketConnection#isHostReachable} on a real socket, whose server never replies. */
class HostReachabilityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Linux drops the socket's packets whose time to live is lower, which needs no privilege. */
  private static final ChannelOption<Integer> IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", /* level= */ 0, /* optname= */ 21);

  private final EventLoopGroup loops = EmbeddedClient.TRANSPORT.createEventLoopGroup(1, "test");

  @AfterEach
  void stopEventLoops() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void distinguishesAStoppedProcessFromLostPackets() throws Exception {
    assumeTrue(EmbeddedClient.TRANSPORT == Transport.EPOLL, "TCP_INFO needs the epoll transport");
    EventLoop loop = loops.next();
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    Endpoint endpoint = createEndpoint(startSilentServer(accepted), loop);
    CompletableFuture<Boolean> isReachableAtStart = new CompletableFuture<>();
    Connection connection =
        loop.submit(
                () -> {
                  Connection opened = endpoint.acquireConnection(System.nanoTime());
                  isReachableAtStart.complete(opened.isHostReachable());
                  return opened;
                })
            .get();
    assertThat(isReachableAtStart).isCompletedWithValue(false);
    await().atMost(TIMEOUT).until(() -> loop.submit(connection::isHostReachable).get());

    // Three retransmissions take about 1.4 s.
    sendPing(connection, loop);
    Thread.sleep(2000);
    assertThat(loop.submit(connection::isHostReachable).get()).isTrue();

    assertThat(accepted.get().config().setOption(IP_MINTTL, 255)).isTrue();
    sendPing(connection, loop);
    await().atMost(TIMEOUT).until(() -> !loop.submit(connection::isHostReachable).get());

    assertThat(accepted.get().config().setOption(IP_MINTTL, 0)).isTrue();
    await().atMost(TIMEOUT).until(() -> loop.submit(connection::isHostReachable).get());
  }

  private int startSilentServer(CompletableFuture<Channel> accepted) throws InterruptedException {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EmbeddedClient.TRANSPORT.getServerChannelClass())
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.complete(channel);
                  }
                })
            .bind("127.0.0.1", 0)
            .sync()
            .channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private static Endpoint createEndpoint(int port, EventLoop loop) {
    String address = "127.0.0.1:" + port;
    TransportState state =
        new TransportState(
            ClientSettings.parseValues(Map.of("bootstrap", address)), new RoutingLog(0));
    return new Endpoint(
        address, false, LargeValueCloseTest.createPool(state, loop), System.nanoTime());
  }

  private static void sendPing(Connection connection, EventLoop loop) throws InterruptedException {
    loop.submit(
            () -> {
              connection.writePing(System.nanoTime());
              connection.flushOutput();
            })
        .sync();
  }
}
