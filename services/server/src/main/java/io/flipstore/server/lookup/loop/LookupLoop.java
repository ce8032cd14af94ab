package io.flipstore.server.lookup.loop;

import io.flipstore.protocol.net.Transport;
import io.flipstore.server.lookup.request.DatagramEndpoint;
import io.flipstore.server.lookup.request.LookupWorker;
import io.flipstore.server.lookup.request.SharedState;
import io.flipstore.server.lookup.socket.PacketSocket;
import io.flipstore.server.lookup.system.IoUring;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop with its {@link LookupWorker}. It returns to its sockets during a long series of
 * tasks.
 */
public final class LookupLoop extends SingleThreadIoEventLoop {
  private static final long TASK_BUDGET_NANOS = 300_000;

  public final LookupWorker worker;

  /** Why the disk is read from the thread pool although a ring was requested. */
  public final @Nullable Throwable ringFailure;

  private final LookupIoHandler handler = (LookupIoHandler) ioHandler();
  private final LongConsumer taskTimeListener;
  private long ioEndNanos;
  private boolean hasRunTask;

  /**
   * Starts the loop.
   *
   * @param taskTimeListener gets the nanoseconds for which tasks kept the loop from its I/O
   * @param ringOpener runs on the loop, and may throw {@link IOException}
   */
  public LookupLoop(
      String threadName,
      Transport transport,
      SharedState shared,
      LongConsumer taskTimeListener,
      Executor readPool,
      @Nullable Callable<IoUring> ringOpener) {
    super(
        null,
        new DefaultThreadFactory(threadName, true),
        executor -> new LookupIoHandler(transport.createIoHandlerFactory().newHandler(executor)));
    this.taskTimeListener = taskTimeListener;
    ringFailure =
        ringOpener == null
            ? null
            : submit(
                    () -> {
                      handler.attachRing(ringOpener.call());
                      return true;
                    })
                .awaitUninterruptibly()
                .cause();
    worker =
        new LookupWorker(
            shared,
            listener ->
                handler.createReader(listener, new ThreadPoolDiskReader(readPool, this, listener)));
    execute(() -> handler.attachWorker(worker));
  }

  /** Blocks until {@code endpoint} receives the packets of its {@code sockets} on this loop. */
  public void startDatagrams(DatagramEndpoint endpoint, List<PacketSocket> sockets) {
    execute(() -> handler.attachDatagrams(endpoint));
    sockets.forEach(socket -> socket.startReceiving(this, endpoint));
  }

  /** Blocks until the loop's UDP sockets are closed. */
  public void stopDatagrams() {
    submit(handler::closeDatagrams).syncUninterruptibly();
  }

  @Override
  protected int runIo() {
    if (hasRunTask) {
      taskTimeListener.accept(System.nanoTime() - ioEndNanos);
    }
    int eventCount = super.runIo();
    ioEndNanos = System.nanoTime();
    hasRunTask = false;
    return eventCount;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (hasRunTask && System.nanoTime() - ioEndNanos > TASK_BUDGET_NANOS && !isShuttingDown()) {
      return null;
    }
    Runnable task = super.pollTask();
    hasRunTask |= task != null;
    return task;
  }
}
