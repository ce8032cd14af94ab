package io.flipstore.client.internal.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * An event loop that survives any {@link Throwable}. The application shares the heap, so its {@link
 * OutOfMemoryError} can surface anywhere in Netty's loop, which would otherwise terminate.
 */
public final class RestartingEventLoop extends SingleThreadIoEventLoop {
  private static final long RESTART_DELAY_NANOS = 10_000_000;

  /**
   * Each runs on the loop before it continues, since a task may have been lost. If one throws, all
   * run again.
   */
  public final Set<Consumer<Throwable>> restartListeners = ConcurrentHashMap.newKeySet();

  /**
   * The loop holds this lock except while it waits for events. A thread that gets it may use the
   * state that is confined to the loop, and so saves a wake-up. It must not use a Netty channel.
   */
  public final ReentrantLock stateLock;

  private RestartingEventLoop(
      IoEventLoopGroup group, Executor executor, IoHandlerFactory factory, ReentrantLock lock) {
    super(group, executor, loop -> new LockingIoHandler(factory.newHandler(loop), lock));
    stateLock = lock;
  }

  /** Creates event loops on daemon threads. */
  static EventLoopGroup createGroup(int threadCount, String threadName, IoHandlerFactory factory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), factory) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
        return new RestartingEventLoop(this, executor, handlers, new ReentrantLock());
      }
    };
  }

  @Override
  protected void run() {
    Throwable failure = null;
    while (true) {
      try {
        // Unlike the handler below, this may load classes and allocate.
        LockSupport.parkNanos(failure == null ? 0 : RESTART_DELAY_NANOS);
        if (failure != null) {
          notifyRestartListeners(failure);
        }
        super.run();
        // Netty omits this if the shutdown began during the last tasks. A TLS channel in its
        // handshake closes only after a delay, and would then stay open.
        ioHandler().prepareToDestroy();
        return;
      } catch (Throwable e) {
        failure = e;
      }
    }
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    stateLock.lock();
    try {
      return super.runAllTasks(timeoutNanos);
    } finally {
      stateLock.unlock();
    }
  }

  private void notifyRestartListeners(Throwable failure) {
    stateLock.lock();
    try {
      for (Consumer<Throwable> listener : restartListeners) {
        listener.accept(failure);
      }
    } finally {
      stateLock.unlock();
    }
  }
}
