package io.flipstore.server.lookup.system;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs the disk I/O of HTTP handlers on platform threads. On a hung disk, their virtual threads
 * would occupy all carrier threads, and so stop every other request.
 */
public final class BlockingCalls {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-disk").daemon().factory());

  private BlockingCalls() {}

  /** Waits for {@code call}. An interrupt ends the wait at once, and is passed on to the call. */
  public static <T> T runCall(Callable<T> call) throws IOException {
    Future<T> result = THREADS.submit(call);
    try {
      return result.get();
    } catch (InterruptedException e) {
      // Interrupting a read of a file blocks until that read returns.
      THREADS.execute(() -> result.cancel(/* mayInterruptIfRunning= */ true));
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }
}
