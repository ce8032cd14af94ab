package io.flipstore.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExtraRequestBudgetTest {
  @Test
  void boundsTheBurstOfHedgesAfterALongHealthyPeriodAndKeepsTokensForRetries() {
    ExtraRequestBudget budget = new ExtraRequestBudget(0.04);
    IntStream.range(0, 1_000_000).forEach(unused -> budget.recordAnswer());
    int hedgeCount = 0;
    while (budget.tryAcquireHedge()) {
      hedgeCount++;
    }
    assertThat(hedgeCount).isEqualTo(90);
    assertThat(budget.isRetryAllowed()).isTrue();
    budget.chargeFailedRetries(10);
    assertThat(budget.isRetryAllowed()).isFalse();
  }
}
