package io.flipstore.client.internal;

/**
 * A token bucket that answers fill, and that hedges and the retries of failed calls empty. Confined
 * to one event loop.
 */
final class ExtraRequestBudget {
  private static final double MAX_TOKENS = 100;

  /** Hedges leave these tokens to retries. */
  private static final double RESERVED_TOKENS = 10;

  /** Keeps retries possible when hedging is disabled. */
  private static final double MIN_TOKENS_PER_ANSWER = 0.01;

  private static final double HEDGE_REFUND = 0.8;

  private final double hedgeRatio;
  private double tokens = MAX_TOKENS / 2;

  ExtraRequestBudget(double hedgeRatio) {
    this.hedgeRatio = hedgeRatio;
  }

  void recordAnswer() {
    tokens = Math.min(MAX_TOKENS, tokens + (hedgeRatio > 0 ? hedgeRatio : MIN_TOKENS_PER_ANSWER));
  }

  /**
   * Lengthens {@code delayNanos} as the bucket empties, so that the last tokens go to the slowest
   * lookups.
   */
  long scaleHedgeDelay(long delayNanos) {
    return (long) ((double) delayNanos * MAX_TOKENS / Math.max(tokens, RESERVED_TOKENS));
  }

  boolean tryAcquireHedge() {
    if (hedgeRatio == 0 || tokens < RESERVED_TOKENS + 1) {
      return false;
    }
    tokens--;
    return true;
  }

  /**
   * Returns most of the token of a hedge that won quickly, so that a server that stalls often
   * cannot empty the bucket.
   */
  void refundHedge() {
    tokens = Math.min(MAX_TOKENS, tokens + HEDGE_REFUND);
  }

  boolean isRetryAllowed() {
    return tokens > 0;
  }

  /**
   * Charges the retries of a call that failed. Those of one that succeeds only moved load to a
   * server with capacity.
   */
  void chargeFailedRetries(int retryCount) {
    tokens = Math.max(-MAX_TOKENS, tokens - retryCount);
  }
}
