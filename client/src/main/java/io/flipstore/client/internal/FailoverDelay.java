package io.flipstore.client.internal;

import io.flipstore.client.embedding.ClientSettings;
import java.util.concurrent.TimeUnit;

/**
 * The silence after which a server counts as unresponsive. Confined to one event loop.
 *
 * <p>On a congested network every server looks silent, and a fixed delay would fill the {@link
 * FailoverWindow} with useless failovers. Slow answers tell congestion from a dead server, which
 * sends none, so they raise the delay. See journal/fleet-run.md.
 */
final class FailoverDelay {
  private static final double GROWTH_FACTOR = 1.25;
  private static final double DECAY_FACTOR = 0.965; // A half-life of 2 seconds.

  /** The answers that one pause has delayed arrive together, and count once. */
  private static final long GROWTH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long minNanos;
  private final long maxNanos;
  private final ExponentialDecay decay;
  private long delayNanos;
  private long lastGrowthNanos;

  FailoverDelay(ClientSettings settings, long nowNanos) {
    minNanos = settings.failoverDelay().toNanos();
    // Two failovers fit into the timeout, so a lookup can still leave a zone that has failed.
    maxNanos = Math.max(minNanos, settings.timeout().toNanos() / 3);
    delayNanos = minNanos;
    lastGrowthNanos = nowNanos;
    decay = new ExponentialDecay(/* restingValue= */ 0, DECAY_FACTOR, nowNanos);
  }

  long getNanos() {
    return delayNanos;
  }

  void recordAnswer(long latencyNanos, long nowNanos) {
    delayNanos = Math.max(minNanos, (long) decay.decayValue((double) delayNanos, nowNanos));
    if (latencyNanos > delayNanos / 2 && nowNanos - lastGrowthNanos >= GROWTH_INTERVAL_NANOS) {
      delayNanos = Math.min(maxNanos, (long) (delayNanos * GROWTH_FACTOR));
      lastGrowthNanos = nowNanos;
    }
  }
}
