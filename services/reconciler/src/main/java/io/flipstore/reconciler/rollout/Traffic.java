package io.flipstore.reconciler.rollout;

import io.flipstore.control.heartbeat.VersionReport;
import io.flipstore.reconciler.Timing;
import org.jspecify.annotations.Nullable;

/** The lookups of one version in one zone that servers have reported to this leader. */
public final class Traffic {
  private static final double DECAY_MILLIS = 5_000;

  private long hitCount;
  private long missCount;
  private long errorCount;
  private double decayedLookupCount;
  private long updateMillis = Timing.DISTANT_PAST;

  /** Adds the difference between two reports of one server process. */
  public void addDifference(
      @Nullable VersionReport previous, VersionReport current, long nowMillis) {
    long previousLookupCount = getLookupCount();
    hitCount += Math.max(0, current.hitCount() - (previous == null ? 0 : previous.hitCount()));
    missCount += Math.max(0, current.missCount() - (previous == null ? 0 : previous.missCount()));
    errorCount +=
        Math.max(0, current.errorCount() - (previous == null ? 0 : previous.errorCount()));
    if (getLookupCount() > previousLookupCount) {
      decayedLookupCount =
          getLookupsPerMilli(nowMillis) * DECAY_MILLIS
              + (double) (getLookupCount() - previousLookupCount);
      updateMillis = nowMillis;
    }
  }

  long getLookupCount() {
    return hitCount + missCount + errorCount;
  }

  long getErrorCount() {
    return errorCount;
  }

  double getHitRate() {
    return (double) hitCount / Math.max(1, hitCount + missCount);
  }

  double getErrorRate() {
    return (double) errorCount / Math.max(1, getLookupCount());
  }

  /** Returns the exponentially weighted recent rate. */
  double getLookupsPerMilli(long nowMillis) {
    return decayedLookupCount
        * StrictMath.exp((updateMillis - nowMillis) / DECAY_MILLIS)
        / DECAY_MILLIS;
  }
}
