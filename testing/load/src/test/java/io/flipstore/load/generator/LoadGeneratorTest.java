package io.flipstore.load.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.load.data.Dataset;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadGeneratorTest {
  @ParameterizedTest
  @CsvSource({"load-reporter,0", "load-sender,0", "load-sender,1"})
  @Timeout(60)
  void closeStopsThreadWhoseInterruptIsCleared(
      String threadName, int concurrency, @TempDir Path historyDirectory) throws Exception {
    InterruptClearingTarget target = new InterruptClearingTarget(threadName);
    Workload workload = new Workload(100, concurrency, KeyDistribution.UNIFORM, 0.3, 1, 1, 1, 0);

    try (var _ =
        LoadGenerator.start(
            TargetKind.LOOKUP,
            List.of(target),
            Dataset.ofTable("t", 10),
            workload,
            Duration.ZERO,
            historyDirectory)) {
      target.threadBlocked.await();
    }

    assertThat(target.interruptedThread.isAlive()).isFalse();
  }

  /** Blocks the first call of one thread until an interrupt, and clears that interrupt. */
  private static final class InterruptClearingTarget implements LoadTarget {
    private final CountDownLatch threadBlocked = new CountDownLatch(1);
    private final String threadName;
    private volatile Thread interruptedThread;

    InterruptClearingTarget(String threadName) {
      this.threadName = threadName;
    }

    @Override
    public String getZone() {
      return "a";
    }

    @Override
    public void sendRequest(String table, List<byte[]> keys, ResponseListener listener) {
      clearFirstInterrupt();
      listener.onSuccess();
    }

    @Override
    public Statistics getStatistics() {
      clearFirstInterrupt();
      return Statistics.ZERO;
    }

    @Override
    public void close() {}

    private void clearFirstInterrupt() {
      if (interruptedThread == null && Thread.currentThread().getName().equals(threadName)) {
        threadBlocked.countDown();
        try {
          new CountDownLatch(1).await();
        } catch (InterruptedException e) {
          interruptedThread = Thread.currentThread();
        }
      }
    }
  }
}
