package io.flipstore.client.internal.retry;

import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The counters of {@link io.flipstore.client.ClientMetrics} that count keys. Thread-safe. */
public final class LookupCounters {
  public final LongAdder lookupCount = new LongAdder();
  public final LongAdder errorCount = new LongAdder();
  public final LongAdder hedgeCount = new LongAdder();
  public final LongAdder retryCount = new LongAdder();
  public final LongAdder crossZoneAnswerCount = new LongAdder();
  public final LongAdder cacheHitCount = new LongAdder();

  public void resetCounts() {
    Stream.of(lookupCount, errorCount, hedgeCount, retryCount, crossZoneAnswerCount, cacheHitCount)
        .forEach(LongAdder::reset);
  }
}
