package io.flipstore.server.lookup.endpoint;

import io.flipstore.server.lookup.system.Libc;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Runs the computations of TLS handshakes on threads that never preempt a lookup loop. Thread-safe.
 */
public final class HandshakePool implements AutoCloseable {
  private final ThreadPoolExecutor threads;

  public HandshakePool(int threadCount) {
    threads =
        (ThreadPoolExecutor)
            Executors.newFixedThreadPool(
                threadCount, new DefaultThreadFactory("tls-handshake", true));
  }

  /**
   * Returns the executor for the handshake of {@code channel}. It drops the tasks once that has
   * closed.
   */
  public Executor createExecutor(Channel channel) {
    return computation -> {
      Runnable task = () -> runComputation(computation);
      threads.execute(task);
      channel.closeFuture().addListener(_ -> threads.remove(task));
    };
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  // Without the yield, a waiting loop runs at the next timer tick.
  @SuppressWarnings("ThreadPriorityCheck")
  private static void runComputation(Runnable computation) {
    if (Libc.IS_AVAILABLE) {
      Libc.setThreadNiceOffset(
          Libc.CURRENT_THREAD, 0); // The thread inherits the priority of the loop that starts it.
      Libc.setThreadScheduling(Libc.CURRENT_THREAD, Libc.SCHED_BATCH, /* timeSliceNanos= */ 0);
    }
    computation.run();
    Thread.yield();
  }
}
