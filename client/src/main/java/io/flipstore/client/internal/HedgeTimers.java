package io.flipstore.client.internal;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the checks of unanswered lookups, at intervals that grow with their age so that a
 * backlog costs little CPU time. Confined to one event loop.
 */
final class HedgeTimers {
  private static final int LEVEL_COUNT = 3;
  private static final int BITS_PER_LEVEL = 2;

  private final List<TimerQueue<KeyLookup>> levels =
      Stream.generate(TimerQueue<KeyLookup>::new).limit(LEVEL_COUNT).toList();

  /**
   * Schedules a check after 1, 4 or 16 hedge delays: the longest that is within {@code ageNanos}.
   */
  void startTimer(KeyLookup lookup, long ageNanos, long hedgeDelayNanos, long nowNanos) {
    int level = 0;
    while (level + 1 < LEVEL_COUNT && getIntervalNanos(level + 1, hedgeDelayNanos) <= ageNanos) {
      level++;
    }
    levels.get(level).startTimer(lookup, nowNanos);
  }

  long getRemainingNanos(long hedgeDelayNanos, long nowNanos) {
    long nanos = Long.MAX_VALUE;
    for (int level = 0; level < LEVEL_COUNT; level++) {
      nanos =
          Math.min(
              nanos,
              levels
                  .get(level)
                  .getRemainingNanos(getIntervalNanos(level, hedgeDelayNanos), nowNanos));
    }
    return nanos;
  }

  @Nullable KeyLookup pollExpired(long hedgeDelayNanos, long nowNanos) {
    KeyLookup lookup = null;
    for (int level = 0; lookup == null && level < LEVEL_COUNT; level++) {
      lookup = levels.get(level).pollExpired(getIntervalNanos(level, hedgeDelayNanos), nowNanos);
    }
    return lookup;
  }

  private static long getIntervalNanos(int level, long hedgeDelayNanos) {
    return hedgeDelayNanos << (BITS_PER_LEVEL * level);
  }
}
