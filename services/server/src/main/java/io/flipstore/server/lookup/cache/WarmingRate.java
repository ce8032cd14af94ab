package io.flipstore.server.lookup.cache;

/**
 * The limit on the disk reads of cache warming. It rises or falls exponentially, as the share of
 * lookups with a slow disk read is below or above a tolerance. It reads no clock. Not thread-safe.
 */
final class WarmingRate {
  /** Any disk absorbs this many extra reads. */
  static final double MIN_READS_PER_SECOND = 1000;

  static final double MAX_READS_PER_SECOND = 40_000;
  private static final double INITIAL_READS_PER_SECOND = 5000;
  private static final double DOUBLING_SECONDS = 1;
  private static final double MAX_HALVINGS_PER_PERIOD = 2;
  private static final double BASELINE_SECONDS = 10;

  /** This share of all lookups is too small to set p99. */
  private static final double MAX_ADDED_SLOW_SHARE = 0.001;

  /** Slow reads come in bursts, so their share without warming is only known roughly. */
  private static final double BASELINE_MARGIN = 1.5;

  private double readsPerSecond = INITIAL_READS_PER_SECOND;
  private double baselineSlowShare;

  double getReadsPerSecond() {
    return readsPerSecond;
  }

  /** Records a period without a version to warm. */
  void recordIdlePeriod(double seconds, double slowShare) {
    baselineSlowShare += -Math.expm1(-seconds / BASELINE_SECONDS) * (slowShare - baselineSlowShare);
    readsPerSecond = INITIAL_READS_PER_SECOND;
  }

  /** Above its initial value, the rate rises only while {@code hasOmittedReads}. */
  void recordWarmingPeriod(double seconds, double slowShare, boolean hasOmittedReads) {
    double toleratedShare = baselineSlowShare * BASELINE_MARGIN + MAX_ADDED_SLOW_SHARE;
    double doublings = seconds / DOUBLING_SECONDS * (1 - slowShare / toleratedShare);
    readsPerSecond =
        Math.clamp(
            readsPerSecond * Math.pow(2, Math.max(doublings, -MAX_HALVINGS_PER_PERIOD)),
            MIN_READS_PER_SECOND,
            hasOmittedReads
                ? MAX_READS_PER_SECOND
                : Math.max(readsPerSecond, INITIAL_READS_PER_SECOND));
  }
}
