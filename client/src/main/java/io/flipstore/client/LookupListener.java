package io.flipstore.client;

/**
 * Receives every completed call of a client, for a metrics library such as Micrometer. It is called
 * concurrently, mostly on the client's I/O threads, and must not block.
 */
@FunctionalInterface
public interface LookupListener {
  /**
   * Reports one call, before its future completes. The three counts add up to its number of keys.
   *
   * @param table always a table of the cluster, so it is safe as a metric's label
   * @param latencyNanos the time from the call until its result or failure, retries included
   */
  void onLookup(String table, long latencyNanos, int hitCount, int absentCount, int errorCount);
}
