package io.flipstore.server.lookup.endpoint;

import io.flipstore.server.lookup.system.Libc;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the computations of TLS handshakes on threads that never preempt a lookup loop. Thread-safe.
 *
 * <p>It continues started handshakes first, and then starts the newest. In arrival order, a backlog
 * longer than the clients' timeout would waste every handshake, and their reconnects would sustain
 * that backlog.
 */
public final class HandshakePool implements AutoCloseable {
  private record Task(Runnable computation, boolean isContinuation, long sequence)
      implements Runnable {
    @Override
    @SuppressWarnings(
        "ThreadPriorityCheck") // Without the yield, a waiting loop runs at the next timer tick.
    public void run() {
      if (Libc.IS_AVAILABLE) {
        Libc.setThreadNiceOffset(0); // The thread inherits the priority of the loop that starts it.
        Libc.setThreadScheduling(Libc.SCHED_BATCH, /* timeSliceNanos= */ 0);
      }
      computation.run();
      Thread.yield();
    }
  }

  private static final Comparator<Runnable> PRIORITY =
      Comparator.comparing(
          Task.class::cast,
          Comparator.comparing(Task::isContinuation).thenComparingLong(Task::sequence).reversed());

  private final AtomicLong taskCount = new AtomicLong();
  private final ThreadPoolExecutor threads;

  public HandshakePool(int threadCount) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            /* keepAliveTime= */ 0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(threadCount, PRIORITY),
            new DefaultThreadFactory("tls-handshake", true));
  }

  /**
   * Returns the executor for the handshake of {@code channel}. It drops waiting tasks when that
   * closes.
   */
  public Executor createExecutor(Channel channel) {
    AtomicBoolean hasStarted = new AtomicBoolean();
    return computation -> {
      Task task = new Task(computation, hasStarted.getAndSet(true), taskCount.incrementAndGet());
      threads.execute(task);
      channel.closeFuture().addListener(_ -> threads.remove(task));
    };
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
