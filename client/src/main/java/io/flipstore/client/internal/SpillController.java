package io.flipstore.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Decides which share of the lookups ignores the transfer turn, and so spreads over all groups of
 * the zone. The share rises while the preferred servers are much slower than the transferring ones,
 * and otherwise falls. It compares means over whole groups, because one client may send each server
 * only a few lookups a second. Confined to one event loop.
 */
final class SpillController {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double MIN_LATENCY_RATIO = 1.5;
  private static final double STEP = 0.1;
  private static final double RECOVERY_STEP = 0.005; // From 1 to 0 in 10 seconds.

  private final double minLatencyNanos;
  private final MeanLatency preferred = new MeanLatency();
  private final MeanLatency transferring = new MeanLatency();
  private double spillShare;
  private boolean wasPreferredSlower;
  private long intervalStartNanos;

  SpillController(ClientSettings settings, long nowNanos) {
    minLatencyNanos = (double) settings.failoverDelay().toNanos() / 8;
    intervalStartNanos = nowNanos;
  }

  double getSpillShare() {
    return spillShare;
  }

  /**
   * Records an answer from a server of the client's zone. While no group has the turn, it counts
   * for both means, so that the next turn starts from equal ones.
   */
  void recordAnswer(boolean hasZoneTurn, boolean isTransferring, long latencyNanos, long nowNanos) {
    if (!isTransferring) {
      preferred.addSample(latencyNanos);
    }
    if (isTransferring || !hasZoneTurn) {
      transferring.addSample(latencyNanos);
    }
    if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
      return;
    }
    double intervalCount = (double) (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    intervalStartNanos = nowNanos;
    double preferredNanos = preferred.finishInterval();
    double transferringNanos = transferring.finishInterval();
    boolean isPreferredSlower = isSlower(preferredNanos, transferringNanos);
    // One slow interval is more likely a pause than saturation.
    if (isPreferredSlower && wasPreferredSlower) {
      boolean isFarSlower = isSlower(preferredNanos / 2, transferringNanos);
      spillShare = Math.min(1, spillShare + (isFarSlower ? 2 * STEP : STEP));
    } else if (isSlower(transferringNanos, preferredNanos)) {
      spillShare = Math.max(0, spillShare - STEP);
    } else {
      spillShare = Math.max(0, spillShare - RECOVERY_STEP * intervalCount);
    }
    wasPreferredSlower = isPreferredSlower;
  }

  private boolean isSlower(double latencyNanos, double otherLatencyNanos) {
    return latencyNanos > Math.max(minLatencyNanos, MIN_LATENCY_RATIO * otherLatencyNanos);
  }

  private static final class MeanLatency {
    /** A group without samples appears to get faster, so that it is probed again. */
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
