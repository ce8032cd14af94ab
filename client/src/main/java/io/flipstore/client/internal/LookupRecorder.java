package io.flipstore.client.internal;

import io.flipstore.client.ClientClosedException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupListener;
import io.flipstore.client.LookupResult;
import io.flipstore.client.RateLimitedException;
import io.flipstore.client.embedding.RequestObserver;
import io.flipstore.client.internal.retry.CallTracer;
import io.flipstore.client.internal.retry.Dispatcher;
import io.flipstore.client.internal.retry.Request;
import io.flipstore.client.internal.routing.WarmUp;
import io.flipstore.protocol.wire.LookupHistogram;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Counts the completed calls of one event loop by table. Thread-safe; other threads take the lock
 * only for a scrape or a rejected call.
 *
 * <p>The counts describe the service. So they omit calls over their token's rate, and a proxy's
 * batch callers, which wait by design.
 */
final class LookupRecorder implements Dispatcher.Listener {
  /** Takes the calls to unknown tables, whose names are unbounded, and those of the warm-up. */
  private final LookupHistogram discardedCounts = new LookupHistogram();

  private final AtomicBoolean hasListenerFailed = new AtomicBoolean();
  private final ClientState state;
  private Map<String, LookupHistogram> unreported = new HashMap<>();

  /** Null until totals are first requested, so that most clients retain nothing per table. */
  private @Nullable Map<String, LookupHistogram> reported;

  LookupRecorder(ClientState state) {
    this.state = state;
  }

  @Override
  public void recordSuccess(Request<?> request, long nowNanos) {
    int hitCount = 0;
    for (LookupResult result : request.results) {
      hitCount += result.isPresent() ? 1 : 0;
    }
    recordCall(
        request.table,
        // The event loop may have read its clock before a call that the cache answers began.
        Math.max(0, nowNanos - request.startNanos),
        hitCount,
        request.keys.length - hitCount,
        0,
        !request.getCaller().isBatch());
    explainCall(request, null, nowNanos);
  }

  @Override
  public void recordFailure(Request<?> request, FlipstoreException failure) {
    if (!(failure instanceof ClientClosedException)) {
      long nowNanos = System.nanoTime();
      recordCall(
          request.table,
          nowNanos - request.startNanos,
          0,
          0,
          request.keys.length,
          !request.getCaller().isBatch() && !(failure instanceof RateLimitedException));
      explainCall(request, failure, nowNanos);
    }
  }

  /** Returns, by table, the counts since the previous call. */
  synchronized Map<String, LookupHistogram> drainCounts() {
    Map<String, LookupHistogram> drained = unreported;
    unreported = new HashMap<>();
    if (reported != null) {
      addCounts(drained, reported);
    }
    return drained;
  }

  synchronized void addTotalsTo(Map<String, LookupHistogram> totals) {
    if (reported == null) {
      reported = new HashMap<>();
    }
    addCounts(reported, totals);
    addCounts(unreported, totals);
  }

  private void explainCall(
      Request<?> request, @Nullable FlipstoreException failure, long nowNanos) {
    RequestObserver observer = request.observer;
    if (observer != null && observer.needsTrace()) {
      observer.recordTrace(CallTracer.traceCall(request, failure == null, nowNanos));
    }
    if (!request.table.equals(WarmUp.TABLE)) {
      state.slowLog.recordCall(request, failure, nowNanos);
    }
  }

  private static void addCounts(
      Map<String, LookupHistogram> source, Map<String, LookupHistogram> target) {
    source.forEach((table, counts) -> counts.addTo(target, table));
  }

  /** The listener gets the call even if it is not {@code isReported}. */
  private void recordCall(
      String table,
      long latencyNanos,
      int hitCount,
      int absentCount,
      int errorCount,
      boolean isReported) {
    LookupHistogram counts;
    synchronized (this) {
      counts = unreported.get(table);
      if (counts == null && state.routing.routingLog.getRouting().tables().containsKey(table)) {
        counts = new LookupHistogram();
        unreported.put(table, counts);
      }
      ((counts == null || !isReported) ? discardedCounts : counts)
          .recordCall(latencyNanos, hitCount, absentCount, errorCount);
    }
    LookupListener listener = state.lookupListener;
    try {
      if (listener != null && counts != null) {
        listener.onLookup(table, latencyNanos, hitCount, absentCount, errorCount);
      }
    } catch (Throwable e) {
      if (!hasListenerFailed.getAndSet(true)) {
        LoggerFactory.getLogger(LookupRecorder.class)
            .warn("The lookup listener failed; later failures are not logged", e);
      }
    }
  }
}
