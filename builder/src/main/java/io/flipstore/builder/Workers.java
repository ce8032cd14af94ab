package io.flipstore.builder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs one task on several threads, and stops all of them when one fails. */
final class Workers {
  private static final long PROGRESS_INTERVAL_MILLIS = 100;

  private Workers() {}

  /** Returns each thread's result, or throws the first failure. No thread outlives the call. */
  static <T> List<T> runInParallel(int threadCount, Callable<T> task, Runnable progressReporter)
      throws IOException {
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("builder-", 0).factory())) {
      try {
        CompletionService<T> completions = new ExecutorCompletionService<>(executor);
        for (int thread = 0; thread < threadCount; thread++) {
          var _ = completions.submit(task);
        }
        List<T> results = new ArrayList<>();
        while (results.size() < threadCount) {
          Future<T> completed = completions.poll(PROGRESS_INTERVAL_MILLIS, MILLISECONDS);
          if (completed != null) {
            results.add(getResult(completed));
          }
          progressReporter.run();
        }
        return results;
      } catch (InterruptedException e) {
        throw convertInterrupt();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Waits for {@code future}, and rethrows its failure unwrapped. */
  static <T> T getResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw convertInterrupt();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IOException(e);
      }
    }
  }

  /** Throws if another worker has failed. */
  static void checkInterrupt() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw convertInterrupt();
    }
  }

  static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("The operation was interrupted");
  }
}
