package io.flipstore.cli.lookup;

import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.embedding.RequestObserver;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Receives the trace of the call that {@code get --explain} makes. */
final class Explainer {
  record AttemptDocument(String serverId, long startMicros, boolean isHedge, String outcome) {}

  /** The JSON form of a {@link CallTrace}. */
  record Document(
      long totalMicros,
      long clientMicros,
      long retryMicros,
      long networkMicros,
      long queueMicros,
      long diskMicros,
      int hedgeCount,
      List<AttemptDocument> attempts) {
    static Document fromTrace(CallTrace trace) {
      return new Document(
          trace.getTotalNanos() / 1000,
          trace.clientNanos() / 1000,
          trace.retryNanos() / 1000,
          trace.networkNanos() / 1000,
          trace.queueNanos() / 1000,
          trace.diskNanos() / 1000,
          trace.getHedgeCount(),
          trace.attempts().stream()
              .map(attempt ->
                  new AttemptDocument(
                      attempt.serverId(),
                      attempt.startNanos() / 1000,
                      attempt.isHedge(),
                      attempt.describeOutcome()))
              .toList());
    }
  }

  private volatile @Nullable CallTrace trace;

  /** Returns empty until the call has ended. */
  Optional<CallTrace> findTrace() {
    return Optional.ofNullable(trace);
  }

  RequestObserver createObserver() {
    return RequestObserver.forTrace(newTrace -> trace = newTrace);
  }
}
