package io.flipstore.client.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.LookupTimeoutException;
import io.flipstore.client.internal.retry.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLogTest {
  private final List<SlowLog.Line> lines = new ArrayList<>();
  private SlowLog log = new SlowLog(Duration.ofMillis(50), lines::add, 0);

  @Test
  void writesOneLineInTenSecondsAndCountsTheOthers() {
    for (long startMillis = 0; startMillis <= 10_000; startMillis += 100) {
      recordCall(1, startMillis, 49);
      recordCall(1, startMillis, 50);
    }
    assertThat(lines).extracting(SlowLog.Line::omittedCount).containsExactly(0L, 99L);
  }

  @Test
  void lineNamesTheTableAndTheFailureButNoKey() {
    log.recordCall(
        createRequest(1, 0), new LookupTimeoutException("late"), MILLISECONDS.toNanos(60));
    assertThat(lines.get(0).toString())
        .startsWith(
            "Slow lookup of 1 key in table 'cookies' failed with LookupTimeoutException after 60.000 ms")
        .doesNotContain("secret");
  }

  @Test
  void thresholdGrowsWithALargeBatch() {
    recordCall(3000, 0, 149);
    assertThat(lines).isEmpty();
    recordCall(3000, 0, 150);
    assertThat(lines).hasSize(1);
  }

  @Test
  void zeroThresholdWritesNothing() {
    log = new SlowLog(Duration.ZERO, lines::add, 0);
    recordCall(1, 0, 100_000);
    assertThat(lines).isEmpty();
  }

  private void recordCall(int keyCount, long startMillis, long latencyMillis) {
    log.recordCall(
        createRequest(keyCount, startMillis),
        null,
        MILLISECONDS.toNanos(startMillis + latencyMillis));
  }

  private static Request<?> createRequest(int keyCount, long startMillis) {
    byte[][] keys = new byte[keyCount][];
    Arrays.fill(keys, "secret".getBytes(UTF_8));
    return new Request<>(
        "cookies", keys, 0, MILLISECONDS.toNanos(startMillis), Long.MAX_VALUE, List::of);
  }
}
