package io.flipstore.coordinator.latency;

import io.flipstore.adminapi.status.WorstLatency;
import org.jspecify.annotations.Nullable;

/** Finds the worst of the windows of one period. Not thread-safe. */
final class WorstWindows {
  /**
   * A window with fewer calls has no meaningful p99, and counts only if all are that small. So one
   * lookup from a new process, in a zone without other traffic, does not decide the result.
   */
  static final int MIN_CALL_COUNT = 100;

  private @Nullable WorstLatency worst;
  private boolean hasEnoughCalls;

  /** Continues from {@code earlier}, the result of a previous leader. */
  WorstWindows(@Nullable WorstLatency earlier) {
    worst = earlier;
    hasEnoughCalls = earlier != null;
  }

  WorstWindows createCopy() {
    WorstWindows copy = new WorstWindows(worst);
    copy.hasEnoughCalls = hasEnoughCalls;
    return copy;
  }

  void addWindow(String zone, LatencyPoint window) {
    boolean isLarge = window.callCount() >= MIN_CALL_COUNT;
    long errorCount = window.errorCount() + (worst == null ? 0 : worst.errorCount());
    if (worst == null || (isLarge && !hasEnoughCalls)) {
      worst = new WorstLatency(window.p90Micros(), window.p99Micros(), zone, errorCount);
    } else if (isLarge == hasEnoughCalls) {
      worst =
          new WorstLatency(
              Math.max(worst.p90Micros(), window.p90Micros()),
              Math.max(worst.p99Micros(), window.p99Micros()),
              window.p99Micros() > worst.p99Micros() ? zone : worst.zone(),
              errorCount);
    } else {
      worst = new WorstLatency(worst.p90Micros(), worst.p99Micros(), worst.zone(), errorCount);
    }
    hasEnoughCalls |= isLarge;
  }

  @Nullable WorstLatency findWorst() {
    return worst;
  }
}
