package io.flipstore.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "SHORT, 4, 3600, false, true",
    "SHORT, 5, 0, false, false",
    "SHORT, 99, 59, true, true",
    "SHORT, 5, 60, true, false",
    "LONG, 99, 599, false, true",
    "LONG, 5, 600, true, false"
  })
  void retriesUntilAttemptsAndTimeoutAreExhausted(
      RetryPolicy policy,
      int failureCount,
      long elapsedSeconds,
      boolean isThrottled,
      boolean expected) {
    assertThat(policy.permitsRetry(failureCount, Duration.ofSeconds(elapsedSeconds), isThrottled))
        .isEqualTo(expected);
  }

  @Test
  void callersTimeoutOverridesThePolicy() throws IOException {
    assertThat(new Backoff(RetryPolicy.LONG, Duration.ZERO).awaitRetry(/* isThrottled= */ true))
        .isFalse();
  }
}
