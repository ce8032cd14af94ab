package io.flipstore.server.lookup.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionTrafficTest {
  @ParameterizedTest
  @CsvSource({
    "10000, 20, 5000, 4, true",
    "10000, 20, 5000, 6, false",
    "10000, 20, 1000, 0, false",
    "10000,  0, 5000, 0, false",
    "    0,  0, 5000, 0, false"
  })
  void hitRateHasFallenOnlyBelowHalfOfSeveralExpectedHits(
      int baselineLookupCount,
      int baselineHitCount,
      int lookupCount,
      int hitCount,
      boolean expected) {
    VersionTraffic baseline = createTraffic(baselineLookupCount, baselineHitCount);

    assertThat(createTraffic(lookupCount, hitCount).hasHitRateFallen(baseline)).isEqualTo(expected);
  }

  private static VersionTraffic createTraffic(int lookupCount, int hitCount) {
    VersionTraffic traffic = new VersionTraffic();
    for (int index = 0; index < lookupCount; index++) {
      traffic.recordLookup(/* isCached= */ index % 2 == 0, new byte[1], 0, 1);
      traffic.recordAnswer(/* isFound= */ index < hitCount);
    }
    return traffic;
  }
}
