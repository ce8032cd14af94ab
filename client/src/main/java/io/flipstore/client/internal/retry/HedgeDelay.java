package io.flipstore.client.internal.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.client.embedding.ClientSettings;

/**
 * The wait after which a lookup is unusually late. Like TCP's retransmission timeout, it follows
 * the mean and the mean deviation of the latency, so it rises at once in a shared slowdown.
 * Confined to one event loop.
 *
 * <p>A slow server would raise it too, until that server counted as normal. So it has a ceiling
 * that only the latency of duplicates can raise, and that falls until a hedge measures the other
 * replicas again.
 */
final class HedgeDelay {
  private static final double GAIN = 1.0 / 32;
  private static final double SHARED_SLOWDOWN_GAIN = 0.5;
  private static final double OUTLIER_FACTOR = 1.2;
  private static final double MEAN_FACTOR = 1.5;
  private static final double DEVIATION_FACTOR = 3.7;
  private static final double CEILING_FACTOR = 4;
  private static final double CEILING_DECAY_PER_ROUND_TRIP = 0.99;

  private static final long MIN_UNSUSPECTED_NANOS = MILLISECONDS.toNanos(16);

  private static final long MIN_BULK_NANOS = MILLISECONDS.toNanos(8);

  private final long minNanos;
  private final long maxNanos;
  private double meanNanos;
  private double deviationNanos;
  private double ceilingNanos;
  private double gain = 1;
  private long roundTripStartNanos;
  private long delayNanos;

  HedgeDelay(ClientSettings settings, long nowNanos) {
    minNanos =
        (settings.hedgeBudget() > 0 ? settings.minHedgeDelay() : settings.failoverDelay())
            .toNanos();
    maxNanos = Math.max(minNanos, settings.maxHedgeDelay().toNanos());
    roundTripStartNanos = nowNanos;
    ceilingNanos = (double) settings.failoverDelay().toNanos();
    meanNanos = ceilingNanos;
    updateDelay();
  }

  long getNanos() {
    return delayNanos;
  }

  /** Returns the longest usual latency, whatever the settings, or 0 before the first answer. */
  long getUsualLatencyNanos() {
    return gain == 1 ? 0 : (long) (MEAN_FACTOR * meanNanos + DEVIATION_FACTOR * deviationNanos);
  }

  /**
   * Returns the delay for a server that is not suspected. If one late lookup were enough, every
   * short pause of a shared link would make all sparse clients hedge at once, and double its load.
   */
  long getUnsuspectedNanos() {
    return Math.min(maxNanos, Math.max(MIN_UNSUSPECTED_NANOS, 2 * delayNanos));
  }

  /**
   * Returns the delay for a server with this client's bulk lookups, whose backlog would make it
   * lose races.
   */
  long getBulkNanos() {
    return Math.min(maxNanos, Math.max(MIN_BULK_NANOS, delayNanos));
  }

  /** Returns the delay for a server that lost its last race, whose lookups are probes. */
  long getLosingNanos() {
    return Math.min(
        delayNanos, Math.max(Math.max(minNanos, delayNanos / 2), (long) (MEAN_FACTOR * meanNanos)));
  }

  void recordAnswer(long sentNanos, long nowNanos) {
    double sampleNanos =
        Math.min(
            (double) (nowNanos - sentNanos),
            gain > GAIN ? ceilingNanos : OUTLIER_FACTOR * (double) delayNanos);
    meanNanos += gain * (sampleNanos - meanNanos);
    deviationNanos +=
        gain * ((gain == 1 ? sampleNanos : Math.abs(sampleNanos - meanNanos)) - deviationNanos);
    // The first samples have equal weights.
    gain = Math.max(GAIN, gain / (1 + gain));
    if (sentNanos - roundTripStartNanos >= 0 && 2 * sampleNanos < ceilingNanos) {
      roundTripStartNanos = nowNanos;
      ceilingNanos = Math.max((double) minNanos, ceilingNanos * CEILING_DECAY_PER_ROUND_TRIP);
    }
    updateDelay();
  }

  /** Records the answer to a duplicate, whether it won or lost. */
  void recordDuplicateAnswer(long latencyNanos) {
    if (latencyNanos > getUnsuspectedNanos() / 2) {
      // Another replica is slow too, so the older samples are out of date.
      gain = Math.max(gain, SHARED_SLOWDOWN_GAIN);
    }
    ceilingNanos = Math.max(ceilingNanos, CEILING_FACTOR * (double) latencyNanos);
    updateDelay();
  }

  private void updateDelay() {
    double nanos =
        Math.min(ceilingNanos, MEAN_FACTOR * meanNanos + DEVIATION_FACTOR * deviationNanos);
    delayNanos = Math.max(minNanos, Math.min(maxNanos, (long) nanos));
  }
}
