package io.flipstore.adminapi.status;

/**
 * What clients measured of one table in one period.
 *
 * @param p90Micros the highest of any zone and 10-second window, like {@code p99Micros}
 * @param zone the zone that had {@code p99Micros}
 * @param errorCount the keys whose lookup failed, in all zones
 */
public record WorstLatency(int p90Micros, int p99Micros, String zone, long errorCount) {
  /** Stands for no zone, and for a zone without servers. It is not a valid zone name. */
  public static final String OTHER_ZONE = "_other";
}
