package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.disk.LatencyHistogram;
import io.flipstore.server.lookup.system.BackgroundLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;

/**
 * Measures how long a request waits before a lookup loop handles it. Thread-safe.
 *
 * <p>At random times a thread wakes up and passes an empty task to a loop, and the delay runs from
 * the intended time to the task. So it includes the run queue, a control group's throttling, steal
 * time, pauses of the JVM and the loop's own backlog. The thread has normal priority, like the
 * kernel threads and proxies that carry a packet. The loops' own scheduling delay would miss their
 * wait, because the loops preempt other threads.
 *
 * <p>It also reports which fraction of those delays the thread spent in the run queue.
 */
public final class LoopDelayProbe implements AutoCloseable {
  private static final long MEAN_INTERVAL_NANOS = MILLISECONDS.toNanos(15);
  private static final Duration DISABLED_INTERVAL = Duration.ofMillis(500);

  /** The probes that a stall delayed are still sent, since it would have delayed many requests. */
  private static final long MAX_BACKLOG_NANOS = SECONDS.toNanos(1);

  private static final int PROBES_PER_FRACTION = 128;
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private final List<? extends Executor> loops;
  private final LatencyHistogram delays;
  private final DoubleConsumer runQueueListener;
  private final LongAdder delaySumNanos = new LongAdder();
  private final BooleanSupplier isEnabled;
  private final BackgroundLoop thread = new BackgroundLoop("delay-probe", this::sendProbe);
  private long dueNanos = System.nanoTime();
  private long probeCount;
  private long lastRunQueueNanos;

  LoopDelayProbe(
      List<? extends Executor> loops,
      LatencyHistogram delays,
      DoubleConsumer runQueueListener,
      BooleanSupplier isEnabled) {
    this.runQueueListener = runQueueListener;
    this.loops = loops;
    this.delays = delays;
    this.isEnabled = isEnabled;
    thread.start();
  }

  @Override
  public void close() {
    thread.close();
  }

  private Duration sendProbe() {
    long nowNanos = System.nanoTime();
    if (!isEnabled.getAsBoolean()) {
      dueNanos = nowNanos + DISABLED_INTERVAL.toNanos();
    } else if (nowNanos - dueNanos >= 0) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      long arrivalNanos = nowNanos - Math.min(nowNanos - dueNanos, MAX_BACKLOG_NANOS);
      loops
          .get(random.nextInt(loops.size()))
          .execute(() -> recordDelay(System.nanoTime() - arrivalNanos));
      if (++probeCount % PROBES_PER_FRACTION == 0) {
        reportRunQueueFraction();
      }
      dueNanos = arrivalNanos + random.nextLong(2 * MEAN_INTERVAL_NANOS);
    }
    return Duration.ofNanos(dueNanos - System.nanoTime());
  }

  private void recordDelay(long delayNanos) {
    delays.recordLatency(delayNanos);
    delaySumNanos.add(delayNanos);
  }

  private void reportRunQueueFraction() {
    try {
      // The fields are the thread's time on a core, its time in a run queue, and its time slices.
      long runQueueNanos = Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
      double fraction =
          (double) (runQueueNanos - lastRunQueueNanos) / Math.max(1, delaySumNanos.sumThenReset());
      lastRunQueueNanos = runQueueNanos;
      runQueueListener.accept(Math.min(1, fraction));
    } catch (IOException _) {
      // Without Linux's statistics, all delay counts as stalls.
    }
  }
}
