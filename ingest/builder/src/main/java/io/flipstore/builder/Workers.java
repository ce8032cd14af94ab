package io.flipstore.builder;

import static io.flipstore.partitioner.Interrupts.checkInterrupt;
import static io.flipstore.partitioner.Interrupts.convertInterrupt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;

/** Runs one task on several threads, and stops all of them when one fails. */
final class Workers {
  private static final long PROGRESS_INTERVAL_MILLIS = 100;
  private static final long RAMP_UP_INTERVAL_MILLIS = 70;

  /** One thread's state in {@link #processIndexes}. */
  @FunctionalInterface
  interface IndexWorker {
    void processIndex(int index) throws IOException;

    /** Runs after the thread's last index. */
    default void finish() throws IOException {}
  }

  private Workers() {}

  /**
   * Passes each index below {@code indexCount} to one worker, and reports the finished fraction.
   */
  static void processIndexes(
      int indexCount, int maxThreadCount, Supplier<IndexWorker> workers, DoubleConsumer progress)
      throws IOException {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger finishedCount = new AtomicInteger();
    int threadCount = Math.min(maxThreadCount, indexCount);
    runInParallel(
        threadCount,
        threadCount,
        () -> {
          IndexWorker worker = workers.get();
          int index;
          while ((index = nextIndex.getAndIncrement()) < indexCount) {
            checkInterrupt();
            worker.processIndex(index);
            finishedCount.incrementAndGet();
          }
          worker.finish();
          return worker;
        },
        () -> progress.accept(finishedCount.get() / (double) indexCount));
  }

  /**
   * Returns each thread's result, or throws the first failure. No thread outlives the call.
   *
   * @param initialThreadCount the threads that start at once. Their number then doubles at short
   *     intervals, and all remaining threads start when one has finished.
   */
  static <T> List<T> runInParallel(
      int initialThreadCount, int threadCount, Callable<T> task, Runnable progressReporter)
      throws IOException {
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("builder-", 0).factory())) {
      try {
        CompletionService<T> completions = new ExecutorCompletionService<>(executor);
        List<T> results = new ArrayList<>();
        int startedCount = 0;
        while (results.size() < threadCount) {
          int targetCount =
              results.isEmpty()
                  ? Math.min(Math.max(initialThreadCount, 2 * startedCount), threadCount)
                  : threadCount;
          for (; startedCount < targetCount; startedCount++) {
            var _ = completions.submit(task);
          }
          Future<T> completed =
              completions.poll(
                  startedCount < threadCount ? RAMP_UP_INTERVAL_MILLIS : PROGRESS_INTERVAL_MILLIS,
                  MILLISECONDS);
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
}
