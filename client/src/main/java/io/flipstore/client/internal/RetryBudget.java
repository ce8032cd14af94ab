package io.flipstore.client.internal;

/**
 * A balance that lookups increase and useless extra requests decrease. It decays toward {@link
 * #INITIAL_BALANCE}, so it is proportional to the recent lookup rate and recovers without traffic.
 * Confined to one event loop.
 */
final class RetryBudget {
  static final double INITIAL_BALANCE = 16;
  private static final double CREDIT_PER_LOOKUP = 0.05;
  private static final double CREDIT_PER_SUCCESS = 3;
  private static final double COST_PER_WASTE = CREDIT_PER_SUCCESS + 1;
  private static final double DECAY_FACTOR = 0.95; // A time constant of 2 seconds.

  private final ExponentialDecay decay;
  private double balance = INITIAL_BALANCE;

  RetryBudget(long nowNanos) {
    decay = new ExponentialDecay(INITIAL_BALANCE, DECAY_FACTOR, nowNanos);
  }

  int getBalance() {
    return (int) balance;
  }

  void recordLookups(double lookupCount, long nowNanos) {
    balance = decay.decayValue(balance, nowNanos) + CREDIT_PER_LOOKUP * lookupCount;
  }

  /** Records an extra request that supplied the answer. */
  void recordSuccess() {
    balance += CREDIT_PER_SUCCESS;
  }

  /** Records an extra request that only added load. It outweighs a success. */
  void recordWaste() {
    balance = Math.max(0, balance - COST_PER_WASTE);
  }
}
