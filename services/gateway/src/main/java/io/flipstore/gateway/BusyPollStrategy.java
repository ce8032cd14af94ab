package io.flipstore.gateway;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Keeps an event loop polling after each event, so that the next one needs no thread wake-up. */
final class BusyPollStrategy implements SelectStrategy {
  private static final String THREAD_NAME = "gateway";

  private final long durationNanos;
  private final LongSupplier nanoClock;
  private long lastEventNanos;
  private boolean hasHandledEvent = true;

  BusyPollStrategy(Duration duration, LongSupplier nanoClock) {
    durationNanos = duration.toNanos();
    this.nanoClock = nanoClock;
  }

  /** Creates event loops that poll for {@code duration} if the transport is epoll. */
  static EventLoopGroup createEventLoops(int threadCount, Duration duration) {
    if (EmbeddedClient.TRANSPORT != Transport.EPOLL) {
      return EmbeddedClient.TRANSPORT.createEventLoopGroup(threadCount, THREAD_NAME);
    }
    IoHandlerFactory epoll =
        duration.isZero()
            ? EpollIoHandler.newFactory()
            : EpollIoHandler.newFactory(0, () -> new BusyPollStrategy(duration, System::nanoTime));
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(THREAD_NAME, true),
        executor -> new HalfCloseIoHandler(epoll.newHandler(executor)));
  }

  @Override
  public int calculateStrategy(IntSupplier pollReadyCount, boolean hasTasks) throws Exception {
    long nowNanos = nanoClock.getAsLong();
    if (hasHandledEvent) {
      lastEventNanos = nowNanos;
    }
    int result =
        hasTasks || nowNanos - lastEventNanos < durationNanos ? pollReadyCount.get() : SELECT;
    hasHandledEvent = result != 0;
    return result;
  }
}
