package io.flipstore.server.lookup.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop that answers 50,000 lookups a second, with Poisson arrivals on a simulated clock. */
class ConnectionBacklogTest {
  private static final long ANSWER_NANOS = 20_000;

  /** The clients' send windows together. */
  private static final int MAX_QUEUED_COUNT = 5000;

  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private final ConnectionBacklog backlog = new ConnectionBacklog(() -> nowNanos);
  private long nextArrivalNanos;
  private long answerCount;
  private double maxShare;

  @ParameterizedTest
  @CsvSource({"0.9, 0, 1000", "0.6, 100, 3000", "0.6, 30, 200", "0.2, 20, 10", "0.2, 70, 30"})
  void stallsOfLoopWithSpareCapacityRaiseNoSignal(double load, int stallMillis, int runMillis) {
    for (int round = 0; round < 20; round++) {
      backlog.recordLookups(1, nowNanos);
      nowNanos += MILLISECONDS.toNanos(stallMillis);
      backlog.finishCycle();
      runLoop(load, runMillis);
    }

    assertThat(maxShare).isZero();
  }

  @Test
  void longCyclesWithIdleTimeBetweenThemRaiseNoSignal() {
    for (int round = 0; round < 50; round++) {
      runCycle(1000);
      nowNanos += MILLISECONDS.toNanos(10);
    }

    assertThat(maxShare).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2, 4})
  void signalKeepsTheLoadNearTheCapacityAndEndsWithTheOverload(double load) {
    runLoop(load, 2000);
    answerCount = 0;
    maxShare = 0;
    runLoop(load, 4000);

    assertThat(maxShare).isGreaterThan(1 - 1 / load);
    assertThat(answerCount * ANSWER_NANOS).isGreaterThan(MILLISECONDS.toNanos(4000) * 7 / 10);

    runLoop(0.5, 2500);
    maxShare = 0;
    runLoop(0.5, 1000);

    assertThat(maxShare).isZero();
  }

  /** {@code load} is the offered rate divided by the loop's capacity. Clients follow the signal. */
  private void runLoop(double load, int durationMillis) {
    for (long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis); nowNanos < endNanos; ) {
      int queuedCount = 0;
      while (queuedCount == 0 || nextArrivalNanos <= nowNanos) {
        nowNanos = Math.max(nowNanos, nextArrivalNanos);
        queuedCount += random.nextDouble() < backlog.getLoadShare(nowNanos) ? 0 : 1;
        nextArrivalNanos += (long) (random.nextExponential() * ANSWER_NANOS / load);
      }
      runCycle(Math.min(queuedCount, MAX_QUEUED_COUNT));
    }
  }

  private void runCycle(int lookupCount) {
    backlog.recordLookups(lookupCount, nowNanos);
    nowNanos += lookupCount * ANSWER_NANOS;
    answerCount += lookupCount;
    backlog.finishCycle();
    maxShare = Math.max(maxShare, backlog.getLoadShare(nowNanos));
  }
}
