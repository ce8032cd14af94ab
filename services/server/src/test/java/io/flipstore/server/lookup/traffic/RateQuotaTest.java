package io.flipstore.server.lookup.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateQuotaTest {
  private long nowMillis = 400;
  private final RateQuota quota = new RateQuota(100, () -> nowMillis);

  @Test
  void admitsTheWholeRateOncePerWallClockSecond() {
    assertThat(acquireAllKeys()).isEqualTo(100);
    nowMillis = 999;
    assertThat(acquireAllKeys()).isZero();
    quota.releaseKey();
    assertThat(acquireAllKeys()).isOne();
    nowMillis = 1000;
    assertThat(acquireAllKeys()).isEqualTo(100);
    nowMillis = 60_000;
    assertThat(acquireAllKeys()).isEqualTo(100);
  }

  @Test
  void shareBelowOneKeyAccumulates() {
    acquireAllKeys();
    quota.setShare(0.25);
    int admittedCount = 0;
    for (nowMillis = 1000; nowMillis <= 40_000; nowMillis += 1000) {
      admittedCount += acquireAllKeys();
    }
    assertThat(admittedCount).isEqualTo(10);
    quota.setShare(null);
    assertThat(acquireAllKeys()).isEqualTo(100);
  }

  private int acquireAllKeys() {
    int count = 0;
    while (quota.tryAcquireKey(nowMillis * 1_000_000)) {
      count++;
    }
    return count;
  }
}
