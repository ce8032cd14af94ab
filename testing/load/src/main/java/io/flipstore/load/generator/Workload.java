package io.flipstore.load.generator;

import io.flipstore.client.FlipstoreClient;

/**
 * The requests that one load generator sends.
 *
 * @param requestsPerSecond the mean rate of the open loop's Poisson arrivals
 * @param concurrency if positive, the generator runs a closed loop with this many requests in
 *     flight and ignores the rate
 * @param absentFraction the fraction of keys that are absent; at least the 1/17 that a generation
 *     omits
 * @param batchSize keys per request; above 1 the request is a {@code getAll}
 * @param burstFactor multiplies the rate in the first {@code burstSeconds} of every ten
 * @param rateIncrease is added to the rate after every ten seconds
 */
public record Workload(
    double requestsPerSecond,
    int concurrency,
    KeyDistribution distribution,
    double absentFraction,
    int batchSize,
    double burstFactor,
    int burstSeconds,
    double rateIncrease,
    Skew skew) {
  private static final long PERIOD_SECONDS = 10;

  public Workload {
    checkRange("rate", requestsPerSecond, 1, 100_000_000);
    checkRange("concurrency", concurrency, 0, 100_000);
    checkRange("absent fraction", absentFraction, 0, 1);
    checkRange("batch size", batchSize, 1, FlipstoreClient.MAX_BATCH_KEYS);
    checkRange("burst factor", burstFactor, 1, 100);
    checkRange("burst seconds", burstSeconds, 1, 9);
    checkRange("rate increase", rateIncrease, 0, 100_000_000);
  }

  /** A workload in which all requests follow {@code distribution}. */
  public Workload(
      double requestsPerSecond,
      int concurrency,
      KeyDistribution distribution,
      double absentFraction,
      int batchSize,
      double burstFactor,
      int burstSeconds,
      double rateIncrease) {
    this(
        requestsPerSecond,
        concurrency,
        distribution,
        absentFraction,
        batchSize,
        burstFactor,
        burstSeconds,
        rateIncrease,
        Skew.NONE);
  }

  /** Returns an open loop of single-key Zipf lookups, 30% of them for absent keys. */
  public static Workload ofRate(double requestsPerSecond) {
    return new Workload(requestsPerSecond, 0, KeyDistribution.ZIPF, 0.3, 1, 1, 1, 0);
  }

  /** Returns the rate at {@code elapsedSeconds} after the end of warm-up. */
  double getRate(long elapsedSeconds) {
    long periodIndex = elapsedSeconds / PERIOD_SECONDS;
    double rate = requestsPerSecond + rateIncrease * periodIndex;
    return elapsedSeconds % PERIOD_SECONDS < burstSeconds ? rate * burstFactor : rate;
  }

  private static void checkRange(String name, double value, int minimum, int maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "Invalid %s %s: expected %d to %d".formatted(name, value, minimum, maximum));
    }
  }
}
