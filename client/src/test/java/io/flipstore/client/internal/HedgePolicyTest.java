package io.flipstore.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgePolicyTest {
  private final HedgePolicy policy =
      new HedgePolicy(SettingsParser.parseFile(null, Map.of("bootstrap", "localhost:1")));

  @ParameterizedTest
  @CsvSource({"50,500,560", "300,950,1300", "1000,3200,4300", "100000,9900,10000"})
  void tracksLatencyQuantileWithinBoundsAndBudget(
      long meanMicros, long minDelayMicros, long maxDelayMicros) {
    Random random = new Random(1);
    int lookupCount = 100_000;
    int hedgeCount = 0;
    for (int index = 0; index < lookupCount; index++) {
      policy.recordLookups(1);
      if (random.nextExponential() * meanMicros * 1000 > policy.keyDelay.getNanos()) {
        policy.keyDelay.recordLateReply();
        hedgeCount += policy.tryAcquireHedge() ? 1 : 0;
      } else {
        policy.keyDelay.recordTimelyReply();
      }
    }
    assertThat(policy.keyDelay.getNanos() / 1000).isBetween(minDelayMicros, maxDelayMicros);
    assertThat(hedgeCount).isLessThan(lookupCount / 20);
  }

  @Test
  void boundsBurstAfterLongIdlePeriod() {
    policy.recordLookups(1_000_000);
    assertThat(Stream.generate(policy::tryAcquireHedge).takeWhile(isAcquired -> isAcquired))
        .hasSize(HedgePolicy.MAX_BURST_HEDGES);
  }

  @Test
  void reportsLowBudgetBeforeTokensRunOut() {
    while (!policy.isBudgetLow()) {
      assertThat(policy.tryAcquireHedge()).isTrue();
    }
    assertThat(Stream.generate(policy::tryAcquireHedge).limit(HedgePolicy.RESERVED_HEDGES - 1))
        .containsOnly(true);
  }
}
