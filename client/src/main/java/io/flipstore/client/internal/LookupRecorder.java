package io.flipstore.client.internal;

import io.flipstore.client.ClientClosedException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupListener;
import io.flipstore.client.LookupResult;
import io.flipstore.protocol.wire.LookupHistogram;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Counts the completed calls of one event loop by table. Thread-safe; other threads take the lock
 * only for a scrape or a rejected call.
 */
final class LookupRecorder {
  private static final class TableCounts {
    final LookupHistogram reported = new LookupHistogram();
    LookupHistogram unreported = new LookupHistogram();
  }

  private final Map<String, TableCounts> countsByTable = new HashMap<>();

  /** Takes the calls to unknown tables, whose names are unbounded, and those of the warm-up. */
  private final TableCounts discardedCounts = new TableCounts();

  private final AtomicBoolean hasListenerFailed = new AtomicBoolean();
  private final ClientState state;

  LookupRecorder(ClientState state) {
    this.state = state;
  }

  void recordSuccess(Request<?> request, long nowNanos) {
    int hitCount = 0;
    for (LookupResult result : request.results) {
      hitCount += result.isPresent() ? 1 : 0;
    }
    recordCall(
        request.table, nowNanos - request.startNanos, hitCount, request.keys.length - hitCount, 0);
  }

  void recordFailure(Request<?> request, FlipstoreException failure) {
    if (!(failure instanceof ClientClosedException)) {
      recordCall(request.table, System.nanoTime() - request.startNanos, 0, 0, request.keys.length);
    }
  }

  /** Returns, by table, the counts since the previous call. */
  synchronized Map<String, LookupHistogram> drainCounts() {
    Map<String, LookupHistogram> drained = new HashMap<>();
    countsByTable.forEach((table, counts) -> {
      if (counts.unreported.getCallCount() > 0) {
        drained.put(table, counts.unreported);
        counts.reported.addCounts(counts.unreported);
        counts.unreported = new LookupHistogram();
      }
    });
    return drained;
  }

  synchronized void addTotalsTo(Map<String, LookupHistogram> totals) {
    countsByTable.forEach((table, counts) -> {
      counts.reported.addTo(totals, table);
      counts.unreported.addTo(totals, table);
    });
  }

  private void recordCall(
      String table, long latencyNanos, int hitCount, int absentCount, int errorCount) {
    TableCounts counts;
    synchronized (this) {
      counts = countsByTable.get(table);
      if (counts == null && state.routingLog.getRouting().tables().containsKey(table)) {
        counts = new TableCounts();
        countsByTable.put(table, counts);
      }
      (counts == null ? discardedCounts : counts)
          .unreported.recordCall(latencyNanos, hitCount, absentCount, errorCount);
    }
    LookupListener listener = state.lookupListener;
    try {
      if (listener != null && counts != null) {
        listener.onLookup(table, latencyNanos, hitCount, absentCount, errorCount);
      }
    } catch (RuntimeException e) {
      if (!hasListenerFailed.getAndSet(true)) {
        LoggerFactory.getLogger(LookupRecorder.class)
            .warn("The lookup listener failed; later failures are not logged", e);
      }
    }
  }
}
