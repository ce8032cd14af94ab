package io.flipstore.client.internal;

import io.flipstore.client.embedding.ClientSettings;

/**
 * A delay that tracks a latency quantile over all servers by stochastic approximation: a late reply
 * raises it and a timely reply lowers it, in steps that balance when the share of late replies is
 * {@link #TARGET_BUDGET_SHARE} of the hedge budget.
 */
final class HedgeDelay {
  private static final double TARGET_BUDGET_SHARE = 0.6;
  private static final double INITIAL_DELAY_NANOS = 1_000_000;

  private final double minDelayNanos;
  private final double maxDelayNanos;
  private final double lateFactor;
  private final double timelyFactor;
  private double delayNanos;

  /** {@code step} is the relative increase for each late reply. */
  HedgeDelay(ClientSettings settings, double step) {
    minDelayNanos = (double) settings.minHedgeDelay().toNanos();
    maxDelayNanos = (double) settings.maxHedgeDelay().toNanos();
    double lateShare = settings.hedgeBudget() * TARGET_BUDGET_SHARE;
    lateFactor = Math.exp(step * (1 - lateShare));
    timelyFactor = Math.exp(-step * lateShare);
    delayNanos = Math.max(minDelayNanos, Math.min(maxDelayNanos, INITIAL_DELAY_NANOS));
  }

  long getNanos() {
    return (long) delayNanos;
  }

  void recordTimelyReply() {
    delayNanos = Math.max(minDelayNanos, delayNanos * timelyFactor);
  }

  void recordLateReply() {
    delayNanos = Math.min(maxDelayNanos, delayNanos * lateFactor);
  }
}
