package io.flipstore.gateway;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Detects a wait that has lasted for one to two intervals. It runs on the connection's event loop,
 * after that has polled the socket, so a busy gateway does not mistake its own delay for a stall.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // The task checks isWaiting instead of being cancelled.
final class StallTimer {
  /** Longer than TCP's minimum retransmission timeout. */
  static final long INTERVAL_MILLIS = 500;

  private final Channel channel;
  private final Consumer<Boolean> stallListener;
  private final @Nullable BooleanSupplier progressProbe;
  private boolean isWaiting;
  private boolean isScheduled;
  private boolean hasRestarted;
  private boolean isStalled;

  StallTimer(Channel channel, Consumer<Boolean> stallListener) {
    this(channel, stallListener, null);
  }

  /**
   * Creates a timer that also polls for progress, during a stall too.
   *
   * @param progressProbe returns whether the last interval had progress that causes no event
   */
  StallTimer(
      Channel channel, Consumer<Boolean> stallListener, @Nullable BooleanSupplier progressProbe) {
    this.progressProbe = progressProbe;
    this.channel = channel;
    this.stallListener = stallListener;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Starts or ends the wait. A wait that has already started continues. */
  void setWaiting(boolean newIsWaiting) {
    if (newIsWaiting == isWaiting) {
      return;
    }
    isWaiting = newIsWaiting;
    hasRestarted = true;
    if (isWaiting && !isScheduled) {
      scheduleCheck();
    } else if (isStalled) {
      isStalled = false;
      stallListener.accept(false);
    }
  }

  void recordProgress() {
    if (isWaiting) {
      setWaiting(false);
      setWaiting(true);
    }
  }

  private void scheduleCheck() {
    isScheduled = true;
    hasRestarted = false;
    channel.eventLoop().schedule(this::checkWait, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void checkWait() {
    isScheduled = false;
    if (!isWaiting || !channel.isOpen()) {
      return;
    }
    if (hasRestarted) {
      scheduleCheck();
      return;
    }
    boolean wasStalled = isStalled;
    isStalled = progressProbe == null || !progressProbe.getAsBoolean();
    if (progressProbe != null) {
      scheduleCheck();
    }
    if (isStalled != wasStalled) {
      stallListener.accept(isStalled);
    }
  }
}
