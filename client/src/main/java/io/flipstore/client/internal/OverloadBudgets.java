package io.flipstore.client.internal;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides which zones may receive a lookup that a server has refused as OVERLOADED. Each zone has
 * its own {@link RetryBudget}, so that a full zone cannot stop the retries to one that has
 * capacity. Confined to one event loop.
 */
final class OverloadBudgets {
  /** Holds the zones that have refused a retry. Their budgets share the credit for lookups. */
  private final Map<String, RetryBudget> budgetsByZone = new HashMap<>();

  void recordLookups(int lookupCount, long nowNanos) {
    if (!budgetsByZone.isEmpty()) {
      for (RetryBudget budget : budgetsByZone.values()) {
        budget.recordLookups((double) lookupCount / budgetsByZone.size(), nowNanos);
      }
    }
  }

  void recordRefusedRetry(String zone, long nowNanos) {
    budgetsByZone.computeIfAbsent(zone, unused -> new RetryBudget(nowNanos)).recordWaste();
  }

  boolean isRetryAllowed(String zone) {
    RetryBudget budget = budgetsByZone.get(zone);
    // With a threshold of zero, the cost of the retries in flight would be cut off.
    return budget == null || budget.getBalance() > RetryBudget.INITIAL_BALANCE / 2;
  }
}
