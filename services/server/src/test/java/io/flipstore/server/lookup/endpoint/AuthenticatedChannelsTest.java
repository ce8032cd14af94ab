package io.flipstore.server.lookup.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuthenticatedChannelsTest {
  private static final int BACKLOG_BYTES = 1 << 20;

  private final AuthenticatedChannels channels = new AuthenticatedChannels(/* heapBytes= */ 0);

  @Test
  void refusesOnlyTheTokenThatFillsTheLimit() {
    List<EmbeddedChannel> added =
        Stream.generate(this::addChannel).limit(AuthenticatedChannels.MIN_COUNT_LIMIT).toList();

    assertThat(channels.addChannel(createChannel(), "first")).isFalse();
    added.getFirst().close().syncUninterruptibly();
    assertThat(channels.addChannel(createChannel(), "first")).isTrue();
    assertThat(channels.addChannel(createChannel(), "second")).isTrue();
  }

  @Test
  void closesTheLargestBacklogsBeyondTheTotalLimit() {
    byte[] replies = new byte[BACKLOG_BYTES];
    long allowedCount = AuthenticatedChannels.MIN_BACKLOG_LIMIT_BYTES / BACKLOG_BYTES;
    List<EmbeddedChannel> stalled =
        Stream.generate(this::addChannel).limit(2 * allowedCount).toList();
    for (EmbeddedChannel channel : stalled) {
      var _ = channel.write(Unpooled.wrappedBuffer(replies));
    }
    EmbeddedChannel reading = addChannel();
    var _ = reading.write(Unpooled.wrappedBuffer(replies, 0, 100));

    channels.closeBackloggedChannels();

    assertThat(reading.isOpen()).isTrue();
    assertThat(stalled).filteredOn(EmbeddedChannel::isOpen).hasSize((int) allowedCount - 1);
  }

  private EmbeddedChannel addChannel() {
    EmbeddedChannel channel = createChannel();
    assertThat(channels.addChannel(channel, "first")).isTrue();
    return channel;
  }

  private static EmbeddedChannel createChannel() {
    EmbeddedChannel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(1, BACKLOG_BYTES));
    return channel;
  }
}
