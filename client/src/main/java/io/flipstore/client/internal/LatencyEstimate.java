package io.flipstore.client.internal;

import java.util.Arrays;

/**
 * The lasting latency of one server: the minimum over its last three round trips, which neither an
 * outlier nor a pause raises.
 */
final class LatencyEstimate {
  private static final int SAMPLE_COUNT = 3;

  private final long[] samples = new long[SAMPLE_COUNT];
  private int nextIndex;
  private long estimateNanos;
  private long lastSampleNanos;

  LatencyEstimate(long nowNanos) {
    lastSampleNanos = nowNanos;
  }

  long getNanos() {
    return estimateNanos;
  }

  void clearSamples() {
    Arrays.fill(samples, 0);
    estimateNanos = 0;
  }

  /** Returns false, and ignores the reply, if its round trip already has a sample. */
  boolean recordReply(long sentNanos, long latencyNanos, long nowNanos) {
    if (sentNanos - lastSampleNanos < 0) {
      return false;
    }
    lastSampleNanos = nowNanos;
    samples[nextIndex] = latencyNanos;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    estimateNanos = latencyNanos;
    for (long sample : samples) {
      estimateNanos = Math.min(estimateNanos, sample);
    }
    return true;
  }
}
