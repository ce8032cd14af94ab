package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Waits and concurrent calls. */
final class Tasks {
  interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  interface Task<I, O> {
    O runTask(I input) throws IOException, InterruptedException;
  }

  private Tasks() {}

  static long getEpochSecond() {
    return System.currentTimeMillis() / 1000;
  }

  static void sleepUntil(long epochMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, epochMillis - System.currentTimeMillis()));
  }

  static void waitUntil(
      String description, int timeoutSeconds, long intervalMillis, Condition condition)
      throws IOException, InterruptedException {
    long deadlineSecond = getEpochSecond() + timeoutSeconds;
    while (!condition.isMet()) {
      if (getEpochSecond() > deadlineSecond) {
        throw new IOException(
            "Timeout after " + timeoutSeconds + " s of waiting for " + description);
      }
      Thread.sleep(intervalMillis);
    }
  }

  /** Applies {@code task} to each input on {@code threadCount} threads, and keeps the order. */
  static <I, O> List<O> mapConcurrently(List<I> inputs, int threadCount, Task<I, O> task)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, threadCount))) {
      List<Future<O>> futures =
          inputs.stream().map(input -> executor.submit(() -> task.runTask(input))).toList();
      List<O> outputs = new ArrayList<>();
      for (Future<O> future : futures) {
        outputs.add(awaitResult(future));
      }
      return outputs;
    }
  }

  static <T> Future<T> startTask(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    return future;
  }

  static <T> T awaitResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
