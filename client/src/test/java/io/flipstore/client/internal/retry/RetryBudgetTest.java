package io.flipstore.client.internal.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final RetryBudget budget = new RetryBudget(0.04, 0);
  private long nowNanos;

  @Test
  void savesOnlyAShareOfRecentAnswers() {
    recordAnswersForTenMinutes();
    assertThat(spendTokens()).isBetween(10, 10 + RetryBudget.RESERVED_TOKENS);
  }

  @Test
  void keepsOnlyTheReserveWhileIdle() {
    recordAnswersForTenMinutes();
    nowNanos += SECONDS.toNanos(10);
    assertThat(spendTokens()).isEqualTo(RetryBudget.RESERVED_TOKENS);
  }

  @Test
  void restoresOneTokenWithoutAnswersAndRefundsWinners() {
    spendTokens();
    nowNanos += SECONDS.toNanos(600);
    assertThat(spendTokens()).isEqualTo(1);
    budget.recordAnswer(/* refundCount= */ 1, nowNanos);
    assertThat(spendTokens()).isEqualTo(1);
  }

  private void recordAnswersForTenMinutes() {
    for (; nowNanos < SECONDS.toNanos(600); nowNanos += MILLISECONDS.toNanos(1)) {
      budget.recordAnswer(/* refundCount= */ 0, nowNanos);
    }
  }

  private int spendTokens() {
    int tokenCount = 0;
    for (; budget.hasToken(/* heldCount= */ 0, nowNanos); tokenCount++) {
      budget.chargeDuplicate();
    }
    return tokenCount;
  }
}
