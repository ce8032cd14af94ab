package io.flipstore.client.internal;

import org.jspecify.annotations.Nullable;

/**
 * Limits the number of lookups that are failing over at the same time. Confined to one event loop.
 *
 * <p>A dead server never answers the request that a failover replaced, and a congested one does. So
 * a winning failover enlarges the window, and a duplicate answer shrinks it by more. When a server
 * or zone is dead the window quadruples every round trip; under congestion it falls to its minimum.
 * See journal/client.md.
 */
final class FailoverWindow {
  private final FailoverDelay delay;
  private final int minSize;
  private final RetryBudget budget;
  private final TimerQueue<KeyLookup> waitingLookups = new TimerQueue<>();

  /**
   * Slots whose failover lost, each held for one more failover delay. Without that, lookups that
   * are about to be answered anyway would pass through even the smallest window at any rate.
   */
  private final TimerQueue<TimerQueue.Entry> heldSlots = new TimerQueue<>();

  private int usedSlotCount;

  FailoverWindow(FailoverDelay delay, int minSize, long nowNanos) {
    this.delay = delay;
    this.minSize = minSize;
    budget = new RetryBudget(nowNanos);
  }

  void recordLookups(int lookupCount, long nowNanos) {
    budget.recordLookups(lookupCount, nowNanos);
  }

  /** Gives {@code lookup} a slot until it is done, or queues it for {@link #pollWaitingLookup}. */
  boolean tryAdmit(KeyLookup lookup, long nowNanos) {
    if (isFull(nowNanos)) {
      waitingLookups.startTimer(lookup, nowNanos);
      return false;
    }
    usedSlotCount++;
    lookup.failoverWindow = this;
    return true;
  }

  /** Records any answer to an admitted lookup, before that answer marks it as done. */
  void recordAnswer(Attempt attempt, long nowNanos) {
    if (attempt.lookup.isDone) {
      budget.recordWaste();
    } else if (attempt.isFailover) {
      budget.recordSuccess();
    } else {
      usedSlotCount++;
      heldSlots.startTimer(new TimerQueue.Entry(), nowNanos);
    }
  }

  void releaseSlot() {
    usedSlotCount--;
  }

  /** Returns the time until {@link #pollWaitingLookup} may have a result, or Long.MAX_VALUE. */
  long getRemainingNanos(long nowNanos) {
    long waitNanos =
        waitingLookups.getRemainingNanos(isFull(nowNanos) ? delay.getNanos() : 0, nowNanos);
    return waitNanos == Long.MAX_VALUE
        ? waitNanos
        : Math.min(waitNanos, heldSlots.getRemainingNanos(delay.getNanos(), nowNanos));
  }

  /** Returns the first waiting lookup if a slot is free or it has waited for the failover delay. */
  @Nullable KeyLookup pollWaitingLookup(long nowNanos) {
    return getRemainingNanos(nowNanos) <= 0 ? waitingLookups.pollOldest() : null;
  }

  private boolean isFull(long nowNanos) {
    while (heldSlots.pollExpired(delay.getNanos(), nowNanos) != null) {
      usedSlotCount--;
    }
    return usedSlotCount >= Math.max(minSize, budget.getBalance());
  }
}
