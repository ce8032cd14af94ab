package io.flipstore.server.lookup.endpoint;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.Limits;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnauthenticatedChannelsTest {
  private final UnauthenticatedChannels channels = new UnauthenticatedChannels();

  @Test
  void closesOnlyUnauthenticatedChannelsAtTheTimeout() {
    EmbeddedChannel unauthenticated = addChannel();
    EmbeddedChannel authenticated = addChannel();
    channels.removeChannel(authenticated);

    for (EmbeddedChannel channel : List.of(unauthenticated, authenticated)) {
      channel.advanceTimeBy(Limits.HANDSHAKE_TIMEOUT_SECONDS, SECONDS);
      channel.runPendingTasks();
    }

    assertThat(unauthenticated.isOpen()).isFalse();
    assertThat(authenticated.isOpen()).isTrue();
  }

  @Test
  void closesTheOldestBeyondTheLimit() {
    List<EmbeddedChannel> added =
        Stream.generate(this::addChannel).limit(UnauthenticatedChannels.MAX_COUNT + 2).toList();

    assertThat(added).filteredOn(channel -> !channel.isOpen()).isEqualTo(added.subList(0, 2));
  }

  private EmbeddedChannel addChannel() {
    EmbeddedChannel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    channels.addChannel(channel);
    return channel;
  }
}
