package io.flipstore.integration;

import io.flipstore.client.FlipstoreClient;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Looks up a present and an absent key in turn, at a fixed rate, and counts the failures. */
final class BackgroundLookups implements AutoCloseable {
  static final int LOOKUPS_PER_SECOND = 200;
  static final String PRESENT_KEY = "k";

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final FlipstoreClient client;

  /** Takes ownership of {@code client}. */
  BackgroundLookups(FlipstoreClient client, String table) {
    this.client = client;
    var _ =
        timer.scheduleAtFixedRate(
            () -> {
              var _ = client.getAsync(table, PRESENT_KEY);
              var _ = client.getAsync(table, "absent");
            },
            0,
            2000 / LOOKUPS_PER_SECOND,
            TimeUnit.MILLISECONDS);
  }

  long getErrorCount() {
    return client.getMetrics().errorCount();
  }

  @Override
  public void close() {
    timer.close();
    client.close();
  }
}
