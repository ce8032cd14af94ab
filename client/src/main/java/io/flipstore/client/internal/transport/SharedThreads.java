package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.IoThreads;
import io.flipstore.protocol.net.Addresses;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The daemon threads that all clients of a JVM share. They start on first use and end when unused.
 */
public final class SharedThreads {

  /** Reads token files and writes the slow log, which must not block an event loop. */
  public static final Executor BLOCKING_EXECUTOR = createExecutor(2, "flipstore-client-blocking");

  /** Decodes routing updates, in the order of their arrival. */
  public static final Executor ROUTING_EXECUTOR = createExecutor(1, "flipstore-client-routing");

  /** Verifies certificates and agrees on keys, which would delay the lookups of an event loop. */
  static final Executor HANDSHAKE_EXECUTOR =
      createExecutor(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          "flipstore-client-handshake");

  static final AddressResolver RESOLVER = new AddressResolver(Addresses::resolveAddress);

  static final int LARGE_VALUE_THREAD_COUNT = 2;

  public static final SharedEventLoops IO_LOOPS =
      new SharedEventLoops(
          IoThreads.NAME_PREFIX,
          () ->
              Integer.getInteger(
                  "flipstore.client.threads",
                  Math.min(16, Runtime.getRuntime().availableProcessors())));
  static final SharedEventLoops LARGE_VALUE_LOOPS =
      new SharedEventLoops("flipstore-client-large-value", () -> LARGE_VALUE_THREAD_COUNT);

  private SharedThreads() {}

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
