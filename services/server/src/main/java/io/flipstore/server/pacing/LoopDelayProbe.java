package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.disk.LatencyHistogram;
import io.flipstore.server.lookup.system.BackgroundLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * Measures how long a request waits before a lookup loop handles it. Thread-safe.
 *
 * <p>At random times a thread wakes up and passes an empty task to a loop, and the delay runs from
 * the intended time to the task. So it includes the run queue, a control group's throttling, steal
 * time, pauses of the JVM and the loop's own backlog. The thread has normal priority, like the
 * kernel threads and proxies that carry a packet. The loops' own scheduling delay would miss their
 * wait, because the loops preempt other threads.
 */
public final class LoopDelayProbe implements AutoCloseable {
  private static final long MEAN_INTERVAL_NANOS = MILLISECONDS.toNanos(15);
  private static final Duration DISABLED_INTERVAL = Duration.ofMillis(500);

  /** The probes that a stall delayed are still sent, since it would have delayed many requests. */
  private static final long MAX_BACKLOG_NANOS = SECONDS.toNanos(1);

  private final List<? extends Executor> loops;
  private final LatencyHistogram delays;
  private final BooleanSupplier isEnabled;
  private final BackgroundLoop thread = new BackgroundLoop("delay-probe", this::sendProbe);
  private long dueNanos = System.nanoTime();

  LoopDelayProbe(
      List<? extends Executor> loops, LatencyHistogram delays, BooleanSupplier isEnabled) {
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
          .execute(() -> delays.recordLatency(System.nanoTime() - arrivalNanos));
      dueNanos = arrivalNanos + random.nextLong(2 * MEAN_INTERVAL_NANOS);
    }
    return Duration.ofNanos(dueNanos - System.nanoTime());
  }
}
