package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void startsEveryThreadWhileNoneHasFinished() throws IOException {
    CyclicBarrier barrier = new CyclicBarrier(5);
    assertThat(Workers.<Integer>runInParallel(1, 5, barrier::await, () -> {}))
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4);
  }

  @Test
  void startsEveryThreadAfterOneHasFinished() throws IOException {
    AtomicInteger callCount = new AtomicInteger();
    assertThat(Workers.runInParallel(1, 3, callCount::getAndIncrement, () -> {}))
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void failureDuringRampUpInterruptsRunningThreads() {
    AtomicInteger callCount = new AtomicInteger();
    Callable<Integer> task =
        () -> {
          if (callCount.getAndIncrement() == 1) {
            throw new IOException("Injected failure");
          }
          new CountDownLatch(1).await();
          return 0;
        };
    assertThatThrownBy(() -> Workers.runInParallel(1, 8, task, () -> {}))
        .hasMessage("Injected failure");
  }
}
