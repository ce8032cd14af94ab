package io.flipstore.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ServerChannelsTest {
  @ParameterizedTest
  @EnumSource
  void acceptedConnectionHasKeepAlive(Transport preferred) throws Exception {
    Transport transport = preferred.selectAvailable();
    EventLoopGroup eventLoops = transport.createEventLoopGroup(1, "test");
    CompletableFuture<Map<ChannelOption<?>, Object>> options = new CompletableFuture<>();
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(transport.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    options.complete(channel.config().getOptions());
                  }
                });
    try (Socket socket = new Socket()) {
      socket.connect(
          ServerChannels.bindChannel(bootstrap, Addresses.resolveAddress("127.0.0.1:0"))
              .localAddress());
      assertThat(options.get(30, TimeUnit.SECONDS))
          .containsEntry(ChannelOption.SO_KEEPALIVE, true)
          .anySatisfy((option, value) ->
              assertThat(option.name() + "=" + value).endsWith("TCP_KEEPIDLE=60"));
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
