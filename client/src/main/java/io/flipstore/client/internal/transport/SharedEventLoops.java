package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.embedding.EmbeddedClient;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Event loops that start when the first client acquires them and end when the last one releases
 * them. Thread-safe.
 */
public final class SharedEventLoops {
  private final String threadName;
  private final IntSupplier threadCount;
  private @Nullable EventLoopGroup group;
  private int referenceCount;

  SharedEventLoops(String threadName, IntSupplier threadCount) {
    this.threadName = threadName;
    this.threadCount = threadCount;
  }

  /** Returns up to {@code loopCount} distinct loops. Pair with {@link #releaseEventLoops}. */
  public synchronized List<EventLoop> acquireEventLoops(int loopCount) {
    if (group == null) {
      group =
          RestartingEventLoop.createGroup(
              threadCount.getAsInt(),
              threadName,
              EmbeddedClient.TRANSPORT.createIoHandlerFactory());
    }
    referenceCount++;
    return Stream.generate(group::next).limit(loopCount).distinct().toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller may be one of the loops.
  public synchronized void releaseEventLoops() {
    if (--referenceCount == 0 && group != null) {
      group.shutdownGracefully(0, 1, SECONDS);
      group = null;
    }
  }
}
