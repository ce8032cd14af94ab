package io.flipstore.client.internal;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.net.Addresses;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The daemon threads that all clients of a JVM share. They start on first use and end when unused.
 */
final class SharedThreads {

  /** Reads token files, which must not block an event loop. */
  static final Executor BLOCKING_EXECUTOR = createExecutor(2, "flipstore-client-blocking");

  /** Decodes routing updates, in the order of their arrival. */
  static final Executor ROUTING_EXECUTOR = createExecutor(1, "flipstore-client-routing");

  static final AddressResolver RESOLVER = new AddressResolver(Addresses::resolveAddress);

  private static final String EVENT_LOOP_NAME = "flipstore-client-io";

  private static @Nullable EventLoopGroup group;
  private static int referenceCount;

  private SharedThreads() {}

  /** Returns up to {@code loopCount} distinct loops. Pair with {@link #releaseEventLoops}. */
  static synchronized List<EventLoop> acquireEventLoops(int loopCount) {
    if (group == null) {
      int defaultCount = Math.min(16, Runtime.getRuntime().availableProcessors());
      int threadCount = Integer.getInteger("flipstore.client.threads", defaultCount);
      group = EmbeddedClient.TRANSPORT.createEventLoopGroup(threadCount, EVENT_LOOP_NAME);
    }
    referenceCount++;
    return Stream.generate(group::next).limit(loopCount).distinct().toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller may be one of the loops.
  static synchronized void releaseEventLoops() {
    if (--referenceCount == 0 && group != null) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      group = null;
    }
  }

  static boolean isEventLoopThread() {
    return Thread.currentThread().getName().startsWith(EVENT_LOOP_NAME);
  }

  private static Executor createExecutor(int threadCount, String threadName) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
