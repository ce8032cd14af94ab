package io.flipstore.coordinator.bucket;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An operation on the bucket that can fail independently of others. */
@FunctionalInterface
interface BucketStep {
  void run() throws IOException;

  /**
   * Runs every step, so that one failing object does not stop the others, and throws the first
   * failure.
   */
  static void runAllSteps(List<BucketStep> steps) throws IOException {
    IOException firstFailure = null;
    for (BucketStep step : steps) {
      try {
        step.run();
      } catch (IOException e) {
        firstFailure = Objects.requireNonNullElse(firstFailure, e);
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  /** As {@link #runAllSteps(List)}, on {@code threadCount} threads that each take the next step. */
  static void runAllSteps(int threadCount, List<BucketStep> steps) throws IOException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(threadCount, Thread.ofVirtual().factory())) {
      runAllSteps(steps.stream().map(step -> startStep(step, threads)).toList());
    }
  }

  /** Returns a step that waits for {@code step}, and fails as it does. */
  private static BucketStep startStep(BucketStep step, Executor executor) {
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(
            () -> {
              try {
                step.run();
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            executor);
    return () -> {
      try {
        result.join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof IOException failure) {
          throw failure;
        }
        throw e.getCause() instanceof RuntimeException failure ? failure : e;
      }
    };
  }
}
