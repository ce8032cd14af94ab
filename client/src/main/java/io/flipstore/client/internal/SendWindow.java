package io.flipstore.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the lookups in flight to one server in one lane, and holds those that wait. The size
 * follows additive increase and multiplicative decrease. Confined to one event loop.
 */
final class SendWindow extends TimerQueue.Entry {
  private static final double INCREASE_PER_REPLY = 0.5;
  private static final double DECREASE_FACTOR = 0.75;
  private static final long NANOS_PER_BATCH_KEY = 10_000;

  /** Reads on a hung disk get no reply, and must not close the window for good. */
  private static final long MAX_SLOT_NANOS = SECONDS.toNanos(1);

  final Endpoint endpoint;

  private final int minSize;
  private final int maxSize;
  private final TimerQueue<Attempt> inFlight = new TimerQueue<>();
  private final TimerQueue<KeyLookup> admittedLookups = new TimerQueue<>();

  /** One lookup of each call that has sent nothing yet. */
  private final TimerQueue<KeyLookup> waitingCalls = new TimerQueue<>();

  private double size;
  private long lastRepliedSendNanos;
  private int inFlightCount;
  private long sizeLimit = Long.MAX_VALUE;
  private long lastProgressNanos;
  private long lastDecreaseNanos;

  SendWindow(Endpoint endpoint, int minSize, int maxSize, long nowNanos) {
    this.endpoint = endpoint;
    this.minSize = minSize;
    this.maxSize = maxSize;
    size = maxSize;
    lastRepliedSendNanos = nowNanos;
    lastDecreaseNanos = nowNanos;
  }

  boolean hasRoom() {
    return inFlightCount + 1 <= Math.min(size, (double) sizeLimit);
  }

  boolean isIdle() {
    return inFlightCount == 0;
  }

  /** Returns how long lookups have been in flight without any reply. */
  long getStallNanos(long nowNanos) {
    return isIdle() ? 0 : nowNanos - lastProgressNanos;
  }

  boolean hasAdmittedLookups() {
    return admittedLookups.peekOldest() != null;
  }

  /**
   * Returns an estimate of the time that {@code call} would wait for the lookups of other calls.
   */
  long getWaitNanos(Request<?> call, long nowNanos) {
    if (hasRoom()) {
      return 0;
    }
    KeyLookup admitted = admittedLookups.peekOldest();
    TimerQueue<KeyLookup> queue = admitted == null ? waitingCalls : admittedLookups;
    return Math.max(
        getStallNanos(nowNanos),
        admitted != null && admitted.request == call ? 0 : -queue.getRemainingNanos(0, nowNanos));
  }

  void addAttempt(Attempt attempt) {
    if (inFlightCount++ == 0) {
      lastProgressNanos = attempt.sentNanos;
    }
    inFlight.startTimer(attempt, attempt.sentNanos);
  }

  boolean hasReplyToLaterAttempt(Attempt attempt) {
    return lastRepliedSendNanos - attempt.sentNanos > 0;
  }

  /**
   * Keeps no more in flight than the shortest round trip needs, since small lookups wait behind the
   * replies.
   */
  void limitToRoundTrip(long latencyNanos) {
    sizeLimit = Math.max(minSize, Math.min(sizeLimit, latencyNanos / NANOS_PER_BATCH_KEY));
  }

  void removeAttempt(Attempt attempt, long nowNanos) {
    lastRepliedSendNanos = attempt.sentNanos;
    lastProgressNanos = nowNanos;
    if (attempt.isQueued()) {
      attempt.cancelTimer();
      inFlightCount--;
    }
  }

  void expireAttempts(long nowNanos) {
    while (inFlight.pollExpired(MAX_SLOT_NANOS, nowNanos) != null) {
      inFlightCount--;
    }
  }

  void increaseSize() {
    size = Math.min(maxSize, size + INCREASE_PER_REPLY);
  }

  /** Shrinks the window, at most once per round trip. */
  void decreaseSize(Attempt lateAttempt, long nowNanos) {
    if (lateAttempt.sentNanos - lastDecreaseNanos >= 0) {
      lastDecreaseNanos = nowNanos;
      size = Math.max(minSize, Math.min(size, inFlightCount) * DECREASE_FACTOR);
    }
  }

  void queueLookup(KeyLookup lookup, long nowNanos) {
    (lookup.request.isAdmitted ? admittedLookups : waitingCalls).startTimer(lookup, nowNanos);
  }

  /**
   * Returns the lookup whose turn it is. Admitted calls finish first, and the others start in
   * order. If {@code isShedding}, the newest starts once the oldest has used a quarter of its
   * timeout, so that some calls succeed instead of all failing late, and a call that is too late to
   * start is returned at once.
   */
  @Nullable KeyLookup peekLookup(boolean isShedding, long nowNanos) {
    KeyLookup admitted = admittedLookups.peekOldest();
    KeyLookup oldest = waitingCalls.peekOldest();
    if (admitted != null || oldest == null) {
      return admitted;
    }
    Request<?> call = oldest.request;
    return !isShedding
            || nowNanos - call.startNanos < call.timeoutNanos / 4
            || call.isTooLateToStart(nowNanos)
        ? oldest
        : waitingCalls.peekNewest();
  }
}
