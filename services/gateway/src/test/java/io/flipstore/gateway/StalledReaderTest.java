package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Callers that stop reading, on a simulated clock. */
@SuppressWarnings("FutureReturnValueIgnored") // The tests check the channel's state.
class StalledReaderTest {
  private static final long HEAP_BYTES = 128 << 20;

  /** A quarter of the heap holds two replies, and the budget holds three. */
  private static final int REPLY_BYTES = 15 << 20;

  private static final byte[] VALUE = new byte[REPLY_BYTES];

  private final MemoryBudget budget = MemoryBudget.createForHeap(HEAP_BYTES);
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  /** A socket whose send buffer is full. */
  private static final class FullSocket extends ChannelOutboundHandlerAdapter {
    @Override
    public void flush(ChannelHandlerContext context) {}
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void closesTheLongestStalledConnectionOnceUnsentRepliesExceedAQuarterOfTheHeap() {
    EmbeddedChannel resumed = stallConnection(Unpooled.wrappedBuffer(VALUE));
    ByteBuf oldestReply = Unpooled.wrappedBuffer(VALUE);
    EmbeddedChannel oldest = stallConnection(oldestReply);
    resumed.pipeline().remove(FullSocket.class);
    resumed.flush();
    runCycles(resumed);
    EmbeddedChannel second = stallConnection(Unpooled.wrappedBuffer(VALUE));
    assertThat(oldest.isOpen()).isTrue();

    EmbeddedChannel third = stallConnection(Unpooled.wrappedBuffer(VALUE));

    assertThat(oldest.isOpen()).isFalse();
    assertThat(oldestReply.refCnt()).isZero();
    assertThat(List.of(resumed, second, third)).allMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void evictsAStalledConnectionButNotALargerOneThatHasResumed() {
    EmbeddedChannel resumed = stallConnection(Unpooled.wrappedBuffer(VALUE));
    ByteBuf stalledReply = Unpooled.wrappedBuffer(VALUE, 0, REPLY_BYTES / 2);
    EmbeddedChannel stalled = stallConnection(stalledReply);
    // The caller takes one slice, so its connection still holds the reply.
    resumed.pipeline().firstContext().flush();
    assertThat(budget.getUsedBytes()).isGreaterThan(REPLY_BYTES);
    MemoryAccount requester = openConnection().pipeline().get(ReplyQueue.class).memory;

    assertThat(requester.tryReserveForResults(REPLY_BYTES)).isTrue();
    channels.forEach(EmbeddedChannel::runPendingTasks);
    requester.releaseBytes(REPLY_BYTES);

    assertThat(stalled.isOpen()).isFalse();
    assertThat(stalledReply.refCnt()).isZero();
    assertThat(resumed.isOpen()).isTrue();
  }

  private EmbeddedChannel openConnection() {
    EmbeddedChannel channel = new EmbeddedChannel(new FullSocket());
    channel.freezeTime();
    Backend backend =
        new Backend(new ScriptedClient(), Duration.ofSeconds(60), budget, null, null, false);
    new Protocols(backend, null, null)
        .addRespHandlers(
            channel.pipeline(), new ReplyQueue(backend, channel, new LookupThrottle()));
    channels.add(channel);
    return channel;
  }

  private EmbeddedChannel stallConnection(ByteBuf content) {
    EmbeddedChannel channel = openConnection();
    Reply reply = new Reply(0, _ -> {});
    reply.setResultWriter(() -> channel.pipeline().write(content));
    channel.pipeline().get(ReplyQueue.class).addReply(reply);
    runCycles(channel);
    return channel;
  }

  private static void runCycles(EmbeddedChannel channel) {
    for (int cycle = 0; cycle < 4; cycle++) {
      channel.runPendingTasks();
      channel.advanceTimeBy(StallTimer.INTERVAL_MILLIS, MILLISECONDS);
    }
  }
}
