package io.flipstore.load.generator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client instance that a load generator drives. Implementations are thread-safe. */
public interface LoadTarget extends AutoCloseable {
  /** The zone name under which clients without a zone are reported. */
  String NO_ZONE = "-";

  /** Receives the outcome of one request: its answers, then one success or one failure. */
  interface ResponseListener {
    /** Reports the answer for {@code keys.get(position)}; a null {@code value} means absent. */
    void onAnswer(int position, long version, byte @Nullable [] value);

    void onSuccess();

    void onFailure(String errorType);
  }

  /**
   * Counters since the target was created.
   *
   * @param requestCount the lookups plus their hedges, retries and pings, without cache hits
   * @param connectionCount the connections that are open now
   */
  record Statistics(
      long lookupCount,
      long requestCount,
      long hedgeCount,
      long crossZoneCount,
      long connectionCount) {
    public static final Statistics ZERO = new Statistics(0, 0, 0, 0, 0);

    Statistics plus(Statistics other) {
      return new Statistics(
          lookupCount + other.lookupCount,
          requestCount + other.requestCount,
          hedgeCount + other.hedgeCount,
          crossZoneCount + other.crossZoneCount,
          connectionCount + other.connectionCount);
    }
  }

  String getZone();

  /** Starts one request without blocking. */
  void sendRequest(String table, List<byte[]> keys, ResponseListener listener);

  default Statistics getStatistics() {
    return Statistics.ZERO;
  }

  @Override
  void close();
}
