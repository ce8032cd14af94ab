package io.flipstore.client.internal.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The tokens for duplicates of slow or refused lookups. Each duplicate is charged when it is sent
 * and refunded if it wins, so leaving a faulty server is free, and a slowdown that all replicas
 * share ends duplicates at once. Confined to one event loop.
 *
 * <p>The balance is a small reserve plus a share of the last quarter second's answers, so idle
 * clients cannot save up for a storm.
 */
final class RetryBudget {
  static final int RESERVED_TOKENS = 3;

  /**
   * Time alone restores the balance toward this, so that a client without answers can try again.
   */
  private static final double RESTORED_TOKENS = 1.1;

  /** Keeps failover possible when hedging is disabled. */
  private static final double MIN_TOKENS_PER_ANSWER = 0.01;

  /** A balance or a debt beyond the reserve is forgotten quickly. */
  private static final double SURPLUS_DECAY_NANOS = 0.25e9;

  private static final double RESTORATION_NANOS = 2e9;
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private final double tokensPerAnswer;
  private double balance = RESERVED_TOKENS;
  private long updateNanos;

  RetryBudget(double hedgeBudget, long nowNanos) {
    tokensPerAnswer = hedgeBudget > 0 ? hedgeBudget : MIN_TOKENS_PER_ANSWER;
    updateNanos = nowNanos;
  }

  /** Credits the first answer to a lookup, and refunds {@code refundCount} duplicates. */
  void recordAnswer(int refundCount, long nowNanos) {
    balance = getBalance(nowNanos) + tokensPerAnswer + refundCount;
  }

  /**
   * Returns whether a lookup that holds {@code heldCount} tokens may have one more. Its own tokens
   * count as available: otherwise a dead zone could take all tokens, and no lookup would reach a
   * live one.
   */
  boolean hasToken(int heldCount, long nowNanos) {
    return getBalance(nowNanos) + heldCount >= 1;
  }

  /**
   * Empties the budget after an answer that took longer than its timeout, which shows a long queue.
   */
  void recordExpiredAnswer(long nowNanos) {
    balance = Math.min(0, getBalance(nowNanos));
  }

  /** Restores at once the balance that time would restore. */
  void restoreToken(long nowNanos) {
    balance = Math.max(RESTORED_TOKENS, getBalance(nowNanos));
  }

  void chargeDuplicate() {
    balance--;
  }

  /** Lengthens the delay steeply as the reserve empties, which saves it for the slowest lookups. */
  long scaleDelay(long delayNanos) {
    double missingTokens = Math.max(0, RESERVED_TOKENS - balance);
    return (long) ((double) delayNanos * (1 + Math.pow(2 * missingTokens, 4)));
  }

  private double getBalance(long nowNanos) {
    if (nowNanos - updateNanos >= UPDATE_INTERVAL_NANOS) {
      double restingBalance = Math.max(RESTORED_TOKENS, Math.min(RESERVED_TOKENS, balance));
      balance =
          restingBalance
              + (balance - restingBalance)
                  * Math.exp(
                      (double) (updateNanos - nowNanos)
                          / (Math.abs(balance) > RESERVED_TOKENS
                              ? SURPLUS_DECAY_NANOS
                              : RESTORATION_NANOS));
      updateNanos = nowNanos;
    }
    return balance;
  }
}
