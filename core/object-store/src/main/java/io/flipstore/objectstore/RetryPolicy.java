package io.flipstore.objectstore;

import java.time.Duration;

/**
 * How long a request to the bucket is retried after transient errors. Every request gets {@link
 * #MIN_ATTEMPT_COUNT} attempts, within about half a second. See journal/bucket-retries.md.
 */
public enum RetryPolicy {
  /** Reports an unreachable or failing store at once, and waits only for one that throttles. */
  SHORT(Duration.ofMinutes(1)),

  /** Outlasts an outage, for a job that would lose finished work. */
  LONG(Duration.ofMinutes(10));

  static final int MIN_ATTEMPT_COUNT = 5;

  private final Duration timeout;

  RetryPolicy(Duration timeout) {
    this.timeout = timeout;
  }

  /** {@code elapsedTime} counts from the request's first failure. */
  boolean permitsRetry(int failureCount, Duration elapsedTime, boolean isThrottled) {
    return failureCount < MIN_ATTEMPT_COUNT
        || ((isThrottled || this == LONG) && elapsedTime.compareTo(timeout) < 0);
  }
}
