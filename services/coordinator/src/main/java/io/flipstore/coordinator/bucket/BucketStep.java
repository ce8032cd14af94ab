package io.flipstore.coordinator.bucket;

import java.io.IOException;
import java.util.List;
import java.util.Objects;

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
}
