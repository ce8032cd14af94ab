package io.flipstore.client.internal.balancing;

import io.flipstore.client.internal.support.TimerQueue;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the lookups in flight to one server in one lane, and holds those that wait. It shrinks
 * while answers are late, unless that does not lower their latency. Confined to one event loop.
 *
 * @param <T> the waiting lookups
 */
public final class SendWindow<T extends TimerQueue.Entry> extends TimerQueue.Entry {

  private static final double INCREASE_PER_ANSWER = 0.5;
  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.7;

  /** This many decreases halve the window, so they must visibly shorten a queue. */
  private static final int DECREASES_PER_CHECK = 2;

  private static final double SIGNIFICANT_LATENCY_RATIO = 1.25;

  public final Backend<T> backend;

  /** Lookups of calls that have started. They go first, so that a batch finishes once it starts. */
  public final TimerQueue<T> admittedLookups = new TimerQueue<>();

  /** One lookup of each call that has sent nothing yet. */
  public final TimerQueue<T> waitingCalls = new TimerQueue<>();

  private final int minSize;
  private final int maxSize;
  private double size;
  private int inFlightCount;
  private long lastProgressNanos;
  private long lastDecreaseNanos;
  private long lastLatencyNanos;

  /** The latency that a smaller window does not lower. */
  private long baseLatencyNanos = Long.MAX_VALUE;

  private int uncheckedDecreaseCount;
  private long latencyBeforeDecreasesNanos;

  SendWindow(Backend<T> backend, int minSize, int initialSize, int maxSize, long nowNanos) {
    this.backend = backend;
    this.minSize = minSize;
    this.maxSize = maxSize;
    size = initialSize;
    lastDecreaseNanos = nowNanos;
  }

  public boolean hasRoom() {
    return inFlightCount + 1 <= size;
  }

  /**
   * Returns whether lookups are in flight, and a round trip takes longer than {@code limitNanos}.
   */
  public boolean isSlowerThan(long limitNanos, long nowNanos) {
    return !isIdle() && Math.max(lastLatencyNanos, getStallNanos(nowNanos)) > limitNanos;
  }

  /** Returns how long {@code lookupCount} lookups would take at the current size and latency. */
  public long predictNanos(int lookupCount) {
    return (long) (lookupCount / size * (double) lastLatencyNanos);
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  public boolean isIdle() {
    return inFlightCount == 0;
  }

  /** Returns how long lookups have been in flight without any of them ending. */
  public long getStallNanos(long nowNanos) {
    return isIdle() ? Long.MAX_VALUE : nowNanos - lastProgressNanos;
  }

  /** Returns the waiting lookup whose turn it is. */
  public @Nullable T peekLookup() {
    T admitted = admittedLookups.peekOldest();
    return admitted != null ? admitted : waitingCalls.peekOldest();
  }

  public void acquireSlot(long nowNanos) {
    if (inFlightCount++ == 0) {
      lastProgressNanos = nowNanos;
    }
  }

  public void releaseSlot(long nowNanos) {
    inFlightCount--;
    lastProgressNanos = nowNanos;
  }

  /** Moves the size toward the one that gives {@code targetNanos}. It falls once per round trip. */
  public void recordAnswer(long sentNanos, long targetNanos, long nowNanos) {
    long latencyNanos = nowNanos - sentNanos;
    lastLatencyNanos = latencyNanos;
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    boolean isNewRoundTrip = sentNanos - lastDecreaseNanos >= 0;
    if (latencyNanos <= targetNanos || !isSignificantlyLonger(latencyNanos, baseLatencyNanos)) {
      uncheckedDecreaseCount = 0;
      if (2.0 * inFlightCount + 2 >= size) {
        size = Math.min(maxSize, size + INCREASE_PER_ANSWER);
      }
    } else if (isNewRoundTrip) {
      decreaseSize(latencyNanos, Math.max(targetNanos, baseLatencyNanos), nowNanos);
    }
  }

  private void decreaseSize(long latencyNanos, long targetNanos, long nowNanos) {
    if (uncheckedDecreaseCount == DECREASES_PER_CHECK) {
      uncheckedDecreaseCount = 0;
      if (!isSignificantlyLonger(latencyBeforeDecreasesNanos, latencyNanos)) {
        baseLatencyNanos = latencyNanos;
        return;
      }
    }
    if (uncheckedDecreaseCount++ == 0) {
      latencyBeforeDecreasesNanos = latencyNanos;
    }
    lastDecreaseNanos = nowNanos;
    size =
        Math.max(
            minSize,
            1
                + Math.min(size, inFlightCount)
                    * Math.max(
                        MIN_DECREASE_FACTOR,
                        Math.min(
                            MAX_DECREASE_FACTOR, (double) targetNanos / (double) latencyNanos)));
  }

  private static boolean isSignificantlyLonger(long nanos, long otherNanos) {
    return (double) nanos > SIGNIFICANT_LATENCY_RATIO * (double) otherNanos;
  }
}
