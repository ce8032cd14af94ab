package io.flipstore.server.lookup.datagram;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.server.lookup.socket.PacketSocket;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop that answers 50,000 packets a second, with Poisson arrivals on a simulated clock. */
class BacklogDetectorTest {
  private static final long ANSWER_NANOS = 20_000;
  private static final long DROP_NANOS = 2000;

  private final BacklogDetector detector = new BacklogDetector();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ArrayDeque<Long> arrivalTimes = new ArrayDeque<>();
  private boolean clientsFollowSignal = true;
  private long nowNanos;
  private long nextArrivalNanos;
  private long answerCount;
  private long dropCount;
  private long maxAnsweredWaitNanos;
  private double maxShare;

  @ParameterizedTest
  @CsvSource({"0.9, 0, 1000", "0.6, 1000, 3000", "0.6, 30, 200", "0.2, 20, 10", "0.2, 70, 30"})
  void stallsOfLoopWithSpareCapacityRaiseNoSignal(double load, int stallMillis, int runMillis) {
    for (int round = 0; round < 20; round++) {
      nowNanos += MILLISECONDS.toNanos(stallMillis);
      runLoop(load, runMillis);
    }

    assertThat(maxShare).isZero();
    assertThat(dropCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2, 4})
  void signalKeepsTheLoadNearTheCapacityAndEndsWithTheOverload(double load) {
    runLoop(load, 1000);
    resetCounts();
    runLoop(load, 4000);

    assertThat(answerCount * ANSWER_NANOS).isGreaterThan(MILLISECONDS.toNanos(4000) * 7 / 10);
    assertThat(dropCount).isLessThan(answerCount / 100);

    runLoop(0.5, 2000);
    resetCounts();
    runLoop(0.5, 1000);

    assertThat(maxShare).isZero();
    assertThat(maxAnsweredWaitNanos).isLessThan(MILLISECONDS.toNanos(2));
  }

  @Test
  void cpuQuotaBelowTheLoadRaisesTheSignal() {
    for (int round = 0; round < 5; round++) {
      nowNanos += MILLISECONDS.toNanos(80);
      runLoop(0.4, 20);
    }

    assertThat(maxShare).isPositive();
  }

  @Test
  void answersStayTimelyIfClientsIgnoreTheSignal() {
    clientsFollowSignal = false;
    runLoop(3, 1000);
    resetCounts();
    runLoop(3, 4000);

    assertThat(answerCount * ANSWER_NANOS).isGreaterThan(MILLISECONDS.toNanos(4000) * 7 / 10);
    assertThat(maxAnsweredWaitNanos).isLessThanOrEqualTo(MILLISECONDS.toNanos(50));
  }

  private void resetCounts() {
    answerCount = 0;
    dropCount = 0;
    maxAnsweredWaitNanos = 0;
    maxShare = 0;
  }

  /** {@code load} is the offered rate divided by the loop's capacity. */
  private void runLoop(double load, int durationMillis) {
    for (long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis); nowNanos < endNanos; ) {
      for (; nextArrivalNanos <= nowNanos; nextArrivalNanos += drawGapNanos(load)) {
        if (!clientsFollowSignal || random.nextDouble() >= detector.getLoadShare(nowNanos)) {
          arrivalTimes.add(nextArrivalNanos);
        }
      }
      if (arrivalTimes.isEmpty()) {
        nowNanos = nextArrivalNanos;
      } else {
        receiveBatch();
      }
    }
  }

  private long drawGapNanos(double load) {
    return (long) (random.nextExponential() * ANSWER_NANOS / load);
  }

  private void receiveBatch() {
    long receiveNanos = nowNanos;
    for (int count = 0; count < PacketSocket.MAX_BATCH_COUNT && !arrivalTimes.isEmpty(); count++) {
      long waitNanos = receiveNanos - arrivalTimes.remove();
      if (detector.admitPacket(waitNanos, nowNanos)) {
        answerCount++;
        maxAnsweredWaitNanos = Math.max(maxAnsweredWaitNanos, waitNanos);
        nowNanos += ANSWER_NANOS;
      } else {
        dropCount++;
        nowNanos += DROP_NANOS;
      }
    }
    detector.finishBatch();
    maxShare = Math.max(maxShare, detector.getLoadShare(nowNanos));
  }
}
