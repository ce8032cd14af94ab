package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Random;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored") // The tests check the channel's state.
class SlicingWriterTest {
  private static final int REPLY_BYTES = 8 * SlicingWriter.SLICE_BYTES + 1;

  @Test
  void sendsBoundedSlicesInOrderBeforeItCloses() {
    byte[] bytes = new byte[REPLY_BYTES];
    new Random(1).nextBytes(bytes);
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(new SlicingWriter(channel, () -> {}));

    channel.write(Unpooled.wrappedBuffer(bytes, 0, 10));
    channel.write(Unpooled.wrappedBuffer(bytes, 10, REPLY_BYTES - 20));
    channel.write(Unpooled.wrappedBuffer(bytes, REPLY_BYTES - 10, 10));
    assertThat(channel.isWritable()).isFalse();
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    runCycles(channel);

    assertThat(channel.isOpen()).isFalse();
    ByteBuf[] slices =
        channel.outboundMessages().stream().map(ByteBuf.class::cast).toArray(ByteBuf[]::new);
    assertThat(slices).allMatch(slice -> slice.readableBytes() <= SlicingWriter.SLICE_BYTES);
    assertThat(Unpooled.wrappedBuffer(slices)).isEqualTo(Unpooled.wrappedBuffer(bytes));
  }

  private static void runCycles(EmbeddedChannel channel) {
    do {
      channel.advanceTimeBy(1, MILLISECONDS);
    } while (channel.runScheduledPendingTasks() >= 0);
  }
}
