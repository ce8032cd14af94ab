package io.flipstore.client.internal;

import java.util.concurrent.TimeUnit;

/** Moves a value toward a resting value as time passes. Confined to one event loop. */
final class ExponentialDecay {
  /** The shortest time between two steps, which keeps {@code Math.pow} off most lookups. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final double restingValue;
  private final double factorPerInterval;
  private long lastStepNanos;

  ExponentialDecay(double restingValue, double factorPerInterval, long nowNanos) {
    this.restingValue = restingValue;
    this.factorPerInterval = factorPerInterval;
    lastStepNanos = nowNanos;
  }

  /** Returns {@code value} after the decay since the last step. */
  double decayValue(double value, long nowNanos) {
    if (nowNanos - lastStepNanos < INTERVAL_NANOS) {
      return value;
    }
    double intervalCount = (double) (nowNanos - lastStepNanos) / INTERVAL_NANOS;
    lastStepNanos = nowNanos;
    return restingValue + (value - restingValue) * Math.pow(factorPerInterval, intervalCount);
  }
}
