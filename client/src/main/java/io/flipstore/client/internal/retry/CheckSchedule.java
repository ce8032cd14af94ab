package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.support.TimerQueue;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Late or refused lookups, each with the time of its next check. Confined to one event loop. */
final class CheckSchedule {
  private record Check(KeyLookup lookup, long dueNanos) {}

  /** A lookup that ends or joins another queue leaves this one, which cancels its check. */
  private final TimerQueue<KeyLookup> lookups = new TimerQueue<>();

  private final PriorityQueue<Check> checks =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));

  /** Replaces any earlier check of {@code lookup}. */
  void scheduleCheck(KeyLookup lookup, long dueNanos) {
    lookups.startTimer(lookup, dueNanos);
    checks.add(new Check(lookup, dueNanos));
  }

  /** Returns the time until the next check, or {@link Long#MAX_VALUE} if there is none. */
  long getRemainingNanos(long nowNanos) {
    for (Check check; (check = checks.peek()) != null; checks.remove()) {
      if (lookups.hasTimer(check.lookup, check.dueNanos)) {
        return check.dueNanos - nowNanos;
      }
    }
    return Long.MAX_VALUE;
  }

  @Nullable KeyLookup pollDue(long nowNanos) {
    return getRemainingNanos(nowNanos) <= 0 ? checks.remove().lookup : null;
  }

  /** Returns the lookup that has gone unchecked the longest. */
  @Nullable KeyLookup peekOldest() {
    return lookups.peekOldest();
  }
}
