package io.flipstore.objectstore;

import java.io.InterruptedIOException;
import java.time.Duration;
import software.amazon.awssdk.retries.api.BackoffStrategy;

/** Applies a {@link RetryPolicy} to the consecutive failures of one request. Not thread-safe. */
final class Backoff {
  static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  /** Has full jitter, so the longest delays average 10 s. */
  private static final BackoffStrategy DELAYS =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(50), Duration.ofSeconds(20));

  private final RetryPolicy policy;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private long firstFailureNanos;
  private int failureCount;

  /** No attempt starts later than {@code timeout} from now, whatever {@code policy} permits. */
  Backoff(RetryPolicy policy, Duration timeout) {
    this.policy = policy;
    this.timeout = timeout;
  }

  int getFailureCount() {
    return failureCount;
  }

  /** Returns the time since the first failure. */
  Duration getElapsedTime() {
    return Duration.ofNanos(failureCount == 0 ? 0 : System.nanoTime() - firstFailureNanos);
  }

  /** Counts a failure. Returns false if it is final, and otherwise true after a delay. */
  boolean awaitRetry(boolean isThrottled) throws InterruptedIOException {
    if (failureCount++ == 0) {
      firstFailureNanos = System.nanoTime();
    }
    Duration delay = DELAYS.computeDelay(failureCount + 1);
    if (!policy.permitsRetry(failureCount, getElapsedTime(), isThrottled)
        || delay.plusNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
      return false;
    }
    try {
      Thread.sleep(delay.toMillis());
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted before the retry of a request to the bucket");
    }
  }
}
