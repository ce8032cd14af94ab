package io.flipstore.client.internal;

/**
 * The hedge delay and the hedge budget of one event loop.
 *
 * <p>The delay tracks a latency quantile over all servers by stochastic approximation: a late reply
 * raises it and a timely reply lowers it, in steps that balance when the share of late replies is
 * {@link #TARGET_BUDGET_SHARE} of the budget. The rest of the budget accumulates in a token bucket
 * for the burst of hedges that a stalled server causes.
 */
final class HedgePolicy {
  static final int MAX_BURST_HEDGES = 256;
  static final int RESERVED_HEDGES = 32;
  private static final double TARGET_BUDGET_SHARE = 0.6;
  private static final double STEP = 0.01;
  private static final double INITIAL_DELAY_NANOS = 1_000_000;

  private final double budget;
  private final double minDelayNanos;
  private final double maxDelayNanos;
  private final double lateFactor;
  private final double timelyFactor;
  private double delayNanos;
  private double tokens;

  HedgePolicy(ClientSettings settings) {
    budget = settings.hedgeBudget();
    minDelayNanos = (double) settings.minHedgeDelay().toNanos();
    maxDelayNanos = (double) settings.maxHedgeDelay().toNanos();
    double lateShare = budget * TARGET_BUDGET_SHARE;
    lateFactor = Math.exp(STEP * (1 - lateShare));
    timelyFactor = Math.exp(-STEP * lateShare);
    delayNanos = Math.max(minDelayNanos, Math.min(maxDelayNanos, INITIAL_DELAY_NANOS));
    tokens = budget > 0 ? MAX_BURST_HEDGES / 4.0 : 0;
  }

  long getDelayNanos() {
    return (long) delayNanos;
  }

  void recordLookups(int lookupCount) {
    tokens = Math.min(MAX_BURST_HEDGES, tokens + budget * lookupCount);
  }

  void recordTimelyReply() {
    delayNanos = Math.max(minDelayNanos, delayNanos * timelyFactor);
  }

  void recordLateReply() {
    delayNanos = Math.min(maxDelayNanos, delayNanos * lateFactor);
  }

  /** Returns whether the remaining tokens are kept for lookups that are at least twice as late. */
  boolean isBudgetLow() {
    return tokens < RESERVED_HEDGES;
  }

  boolean tryAcquireHedge() {
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }
}
