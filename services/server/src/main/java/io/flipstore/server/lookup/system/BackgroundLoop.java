package io.flipstore.server.lookup.system;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step on a daemon thread. The thread is never interrupted, because that would close the
 * {@code FileChannel} of a partition that it is reading. Thread-safe.
 */
public final class BackgroundLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundLoop.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final Thread thread;
  private volatile boolean isClosed;

  /** Creates a loop whose {@code step} returns the delay before its next run. */
  public BackgroundLoop(String threadName, Supplier<Duration> step) {
    thread = Thread.ofPlatform().name(threadName).daemon().unstarted(() -> repeatStep(step));
  }

  public void start() {
    thread.start();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Starts no further step. It does not wait for the running one, which a hung disk may block. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void repeatStep(Supplier<Duration> step) {
    while (!isClosed) {
      try {
        LockSupport.parkNanos(step.get().toNanos());
      } catch (RuntimeException e) {
        if (!isClosed) {
          LOG.error("A step of {} failed", thread.getName(), e);
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      }
    }
  }
}
