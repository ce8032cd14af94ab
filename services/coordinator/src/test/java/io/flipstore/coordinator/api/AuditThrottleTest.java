package io.flipstore.coordinator.api;

import static io.flipstore.coordinator.api.AuditThrottle.BURST_BYTES;
import static io.flipstore.coordinator.api.AuditThrottle.BYTES_PER_SECOND;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuditThrottleTest {
  @Test
  void delaysOnlyTheTokenThatExceedsItsBurst() {
    AuditThrottle throttle = new AuditThrottle();

    assertThat(throttle.reserveDelayNanos("first", BURST_BYTES, 0)).isZero();
    assertThat(throttle.reserveDelayNanos("first", 3 * BYTES_PER_SECOND, SECONDS.toNanos(1)))
        .isEqualTo(SECONDS.toNanos(2));
    assertThat(throttle.reserveDelayNanos("second", BYTES_PER_SECOND, SECONDS.toNanos(1))).isZero();
    assertThat(throttle.reserveDelayNanos("first", BURST_BYTES + BYTES_PER_SECOND, DAYS.toNanos(1)))
        .isEqualTo(SECONDS.toNanos(1));
  }
}
