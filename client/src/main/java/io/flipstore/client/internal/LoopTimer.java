package io.flipstore.client.internal;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The one timer of an {@link IoWorker}. Moving it costs far less than an unnecessary wake-up. */
final class LoopTimer {
  private static final long SLACK_NANOS = 50_000;

  private final EventLoop eventLoop;
  private final Runnable task;
  private @Nullable Future<?> timer;
  private long deadlineNanos;

  LoopTimer(EventLoop eventLoop, Runnable action) {
    this.eventLoop = eventLoop;
    task =
        () -> {
          timer = null;
          action.run();
        };
  }

  /** Returns whether the action runs within {@code delayNanos}. */
  boolean expiresWithin(long delayNanos, long nowNanos) {
    return delayNanos == Long.MAX_VALUE
        || (timer != null && deadlineNanos - nowNanos <= delayNanos + SLACK_NANOS);
  }

  /**
   * Runs the action after {@code delayNanos}, or up to a quarter earlier. {@link Long#MAX_VALUE}
   * cancels it.
   */
  void setDelay(long delayNanos, long nowNanos) {
    if (delayNanos == Long.MAX_VALUE) {
      cancelTimer();
    } else if (!expiresWithin(delayNanos, nowNanos)
        || deadlineNanos - nowNanos < delayNanos - delayNanos / 4 - SLACK_NANOS) {
      cancelTimer();
      deadlineNanos = nowNanos + delayNanos;
      timer = eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
