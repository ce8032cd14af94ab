package io.flipstore.server.pacing;

/**
 * Keeps downloads just below the rate at which a queue forms on the server's network link. Lookups
 * would wait in that queue before the server could time them. It reads no clock. Not thread-safe.
 */
final class LinkController {
  private static final double DECREASE_FACTOR = 0.85;

  /** A queue that remains this far below the link's rate has another cause. */
  private static final double MIN_FRACTION_OF_PEAK = 0.7;

  private static final double PEAK_DECAY_SECONDS = 120;

  /**
   * The limit grows with the cube of time, and is back at the rate of the queue after this long.
   */
  private static final double RECOVERY_SECONDS = 8;

  /** A link that delivers this much of the limit is not saturated by the downloads. */
  private static final double MAX_SATURATED_FRACTION_OF_LIMIT = 0.98;

  private boolean wasSaturated;
  private double peakBytesPerSecond;
  private double reducedBytesPerSecond = Double.POSITIVE_INFINITY;
  private double secondsSinceQueue;

  /** Returns the limit, which is {@link RateLimiter#UNLIMITED} until the first queue. */
  long getBytesPerSecond() {
    return (long)
        (reducedBytesPerSecond
            * (1 + (1 / DECREASE_FACTOR - 1) * Math.pow(secondsSinceQueue / RECOVERY_SECONDS, 3)));
  }

  void addInterval(double bytesPerSecond, double seconds, boolean hasQueue) {
    peakBytesPerSecond =
        Math.max(bytesPerSecond, peakBytesPerSecond * Math.exp(-seconds / PEAK_DECAY_SECONDS));
    boolean isSaturated =
        hasQueue && bytesPerSecond < MAX_SATURATED_FRACTION_OF_LIMIT * getBytesPerSecond();
    // One interval may be a pause of this machine.
    boolean isConfirmed = isSaturated && wasSaturated;
    wasSaturated = isSaturated;
    secondsSinceQueue = isConfirmed ? 0 : secondsSinceQueue + seconds;
    if (isConfirmed) {
      reducedBytesPerSecond =
          Math.max(DECREASE_FACTOR * bytesPerSecond, MIN_FRACTION_OF_PEAK * peakBytesPerSecond);
    }
  }
}
