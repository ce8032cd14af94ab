package io.flipstore.client.internal;

import io.flipstore.client.embedding.ClientSettings;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides which share of the lookups spills from a preferred set of servers to an alternative one.
 * The share rises while the preferred servers are much slower, and otherwise falls: quickly if the
 * alternative is too slow. It compares means over whole sets, because one client may send each
 * server only a few lookups a second. Confined to one event loop.
 */
final class SpillController {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double STEP = 0.1;
  private static final double RECOVERY_STEP = 0.005; // From 1 to 0 in 10 seconds.

  /** A test of the two mean latencies. */
  private interface Condition {
    boolean test(double preferredNanos, double alternativeNanos);
  }

  private final Condition increaseCondition;
  private final Condition decreaseCondition;
  private final MeanLatency preferred = new MeanLatency();
  private final MeanLatency alternative = new MeanLatency();
  private double spillShare;
  private boolean wasPreferredSlower;
  private long intervalStartNanos;

  private SpillController(Condition increaseCondition, Condition decreaseCondition, long nowNanos) {
    this.increaseCondition = increaseCondition;
    this.decreaseCondition = decreaseCondition;
    intervalStartNanos = nowNanos;
  }

  /** Creates the controller that balances the groups of a zone while one has the transfer turn. */
  static SpillController createForGroups(ClientSettings settings, long nowNanos) {
    double minNanos = (double) settings.failoverDelay().toNanos() / 8;
    return new SpillController(
        (preferred, transferring) -> preferred > Math.max(minNanos, 1.5 * transferring),
        (preferred, transferring) -> transferring > Math.max(minNanos, 1.5 * preferred),
        nowNanos);
  }

  /**
   * Creates the controller that leaves a zone in which lookups risk their timeout. It uses only the
   * spare capacity of other zones: near saturation, zones that balance their latencies overload
   * each other in turn. See journal/client.md.
   */
  static SpillController createForZones(ClientSettings settings, long nowNanos) {
    double minNanos = (double) settings.getCongestionNanos();
    return new SpillController(
        (ownZone, otherZones) -> ownZone > Math.max(minNanos, 4 * otherZones),
        (ownZone, otherZones) -> otherZones > Math.max(minNanos / 2, ownZone / 4),
        nowNanos);
  }

  /** Decides for one lookup. */
  boolean shouldSpill(SplittableRandom random) {
    return spillShare > 0 && random.nextDouble() < spillShare;
  }

  void addPreferredSample(long latencyNanos) {
    preferred.addSample(latencyNanos);
  }

  void addAlternativeSample(long latencyNanos) {
    alternative.addSample(latencyNanos);
  }

  /** Compares the means if the current interval has ended. */
  void adjustShare(long nowNanos) {
    if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
      return;
    }
    double intervalCount = (double) (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    intervalStartNanos = nowNanos;
    double preferredNanos = preferred.finishInterval();
    double alternativeNanos = alternative.finishInterval();
    boolean isPreferredSlower = increaseCondition.test(preferredNanos, alternativeNanos);
    // One slow interval is more likely a pause than saturation.
    if (isPreferredSlower && wasPreferredSlower) {
      boolean isFarSlower = increaseCondition.test(preferredNanos / 2, alternativeNanos);
      spillShare = Math.min(1, spillShare + (isFarSlower ? 2 * STEP : STEP));
    } else if (decreaseCondition.test(preferredNanos, alternativeNanos)) {
      spillShare = Math.max(0, spillShare - STEP);
    } else {
      spillShare = Math.max(0, spillShare - RECOVERY_STEP * intervalCount);
    }
    wasPreferredSlower = isPreferredSlower;
  }

  private static final class MeanLatency {
    /** A set without samples appears to get faster, so that it is probed again. */
    private static final double DECAY_FACTOR = 0.98;

    private long sumNanos;
    private int sampleCount;
    private double meanNanos;

    void addSample(long latencyNanos) {
      sumNanos += latencyNanos;
      sampleCount++;
    }

    double finishInterval() {
      meanNanos = sampleCount == 0 ? meanNanos * DECAY_FACTOR : (double) sumNanos / sampleCount;
      sumNanos = 0;
      sampleCount = 0;
      return meanNanos;
    }
  }
}
