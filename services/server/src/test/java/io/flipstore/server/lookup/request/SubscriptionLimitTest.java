package io.flipstore.server.lookup.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionLimitTest {
  private static final Subscription SUBSCRIPTION =
      new Subscription(0, Subscription.LargeUpdateMode.OMIT);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private long nowNanos;
  private boolean isRevoked;

  @BeforeEach
  void openConnection() {
    SharedState shared =
        new SharedState(
            () -> nowNanos,
            new LookupEndpoint(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new HelloReply("cluster", "server"),
                null,
                _ -> isRevoked ? null : ReadableTables.of("table")),
            new RoutingRelay(new RoutingLog()),
            new RecordCache(0),
            (_, _) -> {});
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(new Connection(channel, shared, new LookupWorker(shared, _ -> _ -> {})));
    sendFrame(new Hello("token")::writeFrame);
  }

  @AfterEach
  void closeConnection() {
    channel.finishAndReleaseAll();
  }

  @Test
  void repeatedSubscriptionsShareOneTimer() {
    setWritable(false); // No push starts, so no other thread uses the embedded loop.
    for (int count = 0; count < 1000; count++) {
      sendFrame(SUBSCRIPTION::writeFrame);
      sendFrame(out -> Frames.writeHeader(out, FrameType.UNSUBSCRIBE, 0, 0));
    }
    sendFrame(SUBSCRIPTION::writeFrame);

    int timerCount = 0;
    for (int millis = 0; millis < 999; millis++) {
      long deadlineNanos = channel.runScheduledPendingTasks();
      advanceClock(1);
      timerCount += channel.runScheduledPendingTasks() > deadlineNanos ? 1 : 0;
    }
    assertThat(timerCount).isLessThanOrEqualTo(1);
  }

  @Test
  void revokedTokenFailsWithinHalfASecond() {
    isRevoked = true;
    advanceClock(499);
    sendFrame(out -> Frames.writeHeader(out, FrameType.PING, 0, 0));

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void revokedTokenLosesItsSubscriptionWithoutARequest() {
    setWritable(false);
    sendFrame(SUBSCRIPTION::writeFrame);
    isRevoked = true;
    setWritable(true);
    advanceClock(1000);

    assertThat(channel.isOpen()).isFalse();
  }

  private void setWritable(boolean isWritable) {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, isWritable);
    channel.runPendingTasks();
  }

  private void advanceClock(int millis) {
    nowNanos += MILLISECONDS.toNanos(millis);
    channel.advanceTimeBy(millis, MILLISECONDS);
    channel.runPendingTasks();
  }

  private void sendFrame(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    channel.writeInbound(out);
  }
}
