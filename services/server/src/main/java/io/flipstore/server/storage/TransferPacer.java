package io.flipstore.server.storage;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.LookupStatistics;

/**
 * Chooses the rate of the transfer budget: additive increase while lookups are fast, multiplicative
 * decrease while they are slow. Not thread-safe.
 */
public final class TransferPacer {
  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_STEP = 0.1;
  private static final double MIN_FRACTION = 0.25;

  // A percentile of fewer reads is decided by one or two outliers.
  private static final long MIN_READS_FOR_P99 = 300;
  private static final long MIN_READS_FOR_P90 = 30;

  private final ServerSettings settings;
  private double fraction = 1;

  public TransferPacer(ServerSettings settings) {
    this.settings = settings;
  }

  /** Takes one step, from the latency of the last sampling interval. */
  public void adaptToLatency(LookupStatistics.ReadLatency latency) {
    if (settings.pacing() == ServerSettings.Pacing.ADAPTIVE) {
      fraction =
          Math.clamp(
              isAboveTarget(latency) ? fraction * DECREASE_FACTOR : fraction + INCREASE_STEP,
              MIN_FRACTION,
              1);
    }
  }

  /**
   * Returns the present rate in bytes per second.
   *
   * @param requiredRate the bytes per second that the deadlines need while transfers run
   * @param isOutOfTurn whether clients expect this server to be idle, which halves the rate
   */
  public long getRate(long requiredRate, boolean isOutOfTurn) {
    if (settings.pacing() == ServerSettings.Pacing.NONE) {
      return RateLimiter.UNLIMITED;
    }
    long maxRate = settings.transferRate().bytes();
    long preferredRate = (long) (maxRate * Math.min(fraction, isOutOfTurn ? 0.5 : 1));
    return Math.clamp(Math.max(preferredRate, requiredRate), 1, maxRate);
  }

  private boolean isAboveTarget(LookupStatistics.ReadLatency latency) {
    long tailMicros =
        latency.readCount() >= MIN_READS_FOR_P99 ? latency.p99Micros() : latency.p90Micros();
    return latency.readCount() >= MIN_READS_FOR_P90
        && tailMicros * 1000 > settings.readLatencyTarget().toNanos();
  }
}
