package io.flipstore.client.internal;

import io.flipstore.client.embedding.ClientSettings;

/**
 * The hedge delays and the hedge budget of one event loop. The budget that the delays leave unused
 * accumulates in a token bucket for the burst of hedges that a stalled server causes.
 */
final class HedgePolicy {
  static final int MAX_BURST_HEDGES = 256;
  static final int RESERVED_HEDGES = 32;
  private static final double KEY_DELAY_STEP = 0.01;

  /** Larger, because batches supply few samples and each late one can spend many tokens. */
  private static final double BATCH_DELAY_STEP = 0.1;

  /** The delay for single keys and small batches, with one sample per key. */
  final HedgeDelay keyDelay;

  /** The delay for large batches, with one sample per batch: late if any server was silent. */
  final HedgeDelay batchDelay;

  private final double budget;
  private double tokens;

  HedgePolicy(ClientSettings settings) {
    keyDelay = new HedgeDelay(settings, KEY_DELAY_STEP);
    batchDelay = new HedgeDelay(settings, BATCH_DELAY_STEP);
    budget = settings.hedgeBudget();
    tokens = budget > 0 ? MAX_BURST_HEDGES / 4.0 : 0;
  }

  void recordLookups(int lookupCount) {
    tokens = Math.min(MAX_BURST_HEDGES, tokens + budget * lookupCount);
  }

  /** Charges a refusal or a very slow answer like a hedge, which would only lengthen a queue. */
  void recordCongestion() {
    tokens = Math.max(0, tokens - 1);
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
