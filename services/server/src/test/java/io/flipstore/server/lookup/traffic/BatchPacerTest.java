package io.flipstore.server.lookup.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pacer against a model in which latency rises with the batch rate as in an M/M/1 queue. */
class BatchPacerTest {
  private static final int INTERACTIVE_PER_SECOND = 10_000;
  private static final double CAPACITY = 100_000;

  private final Random random = new Random(1);
  private final BatchPacer pacer = new BatchPacer(0);
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(doubles = {100_000, 2_000_000})
  void floodKeepsTheInteractiveP99OnFastAndSlowDisks(double serviceNanos) {
    runTraffic(30, serviceNanos, false);
    double aloneP99 = runTraffic(20, serviceNanos, false).p99Nanos();
    runTraffic(5, serviceNanos, true);
    Result flooded = runTraffic(20, serviceNanos, true);
    assertThat(flooded.p99Nanos()).isLessThan(1.25 * aloneP99);
    assertThat(flooded.batchKeysPerSecond()).isGreaterThan(4 * QuantileLimit.MIN_KEYS_PER_SECOND);
  }

  @Test
  void noLimitAppliesWithoutInteractiveLookups() {
    runTraffic(1, 100_000, true);
    pacer.recordBatchKeys(100_000, nowNanos);
    assertThat(pacer.getDelayNanos(nowNanos)).isPositive();
    assertThat(pacer.getDelayNanos(nowNanos + 1_000_000_000)).isZero();
  }

  private record Result(double p99Nanos, double batchKeysPerSecond) {}

  private Result runTraffic(int seconds, double serviceNanos, boolean hasFlood) {
    long[] latencies = new long[seconds * INTERACTIVE_PER_SECOND];
    long batchCount = 0;
    for (int index = 0; index < latencies.length; index++) {
      nowNanos += 1_000_000_000 / INTERACTIVE_PER_SECOND;
      while (hasFlood && pacer.isPacing(nowNanos) && pacer.getDelayNanos(nowNanos) == 0) {
        pacer.recordBatchKeys(8, nowNanos);
        batchCount += 8;
      }
      double load = (INTERACTIVE_PER_SECOND + (hasFlood ? pacer.getKeysPerSecond() : 0)) / CAPACITY;
      latencies[index] =
          (long) (random.nextExponential() * serviceNanos / Math.max(0.01, 1 - load));
      pacer.recordInteractiveLatency(latencies[index], nowNanos);
    }
    Arrays.sort(latencies);
    return new Result(
        (double) latencies[latencies.length / 100 * 99], (double) batchCount / seconds);
  }
}
